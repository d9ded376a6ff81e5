"""The published Python binding, with its tuple and directory layers, against a running cluster."""

import json
import os
import signal
import struct
import tempfile
import threading
import time
import unittest

import fdb

fdb.api_version(730)
db = fdb.open()
Selector = fdb.KeySelector
METADATA_VERSION = b"\xff/metadataVersion"


def number(n):
    return struct.pack("<q", n)


def transact(body):
    return fdb.transactional(body)(db)


def pairs(rows):
    return [(row.key, row.value) for row in rows]


class Case(unittest.TestCase):
    def setUp(self):
        del db[:]

    def assertFails(self, code, future):
        with self.assertRaises(fdb.FDBError) as caught:
            future.wait()
        self.assertEqual(caught.exception.code, code)

    def fill(self, count, size):
        rows = [(b"row%05d" % i, os.urandom(size)) for i in range(count)]
        for start in range(0, count, 500):
            transact(lambda tr: [tr.set(*row) for row in rows[start : start + 500]])
        return rows


class Reads(Case):
    def test_absent_differs_from_empty(self):
        db[b"empty"] = b""
        self.assertEqual(db[b"empty"], b"")
        self.assertIsNone(db[b"absent"])

    def test_every_streaming_mode_returns_every_row(self):
        rows = self.fill(1000, 200)
        modes = fdb.StreamingMode
        for mode in (modes.want_all, modes.iterator, modes.small, modes.medium, modes.large, modes.serial):
            self.assertEqual(pairs(db.get_range(b"", b"\xff", streaming_mode=mode)), rows)
            backwards = db.get_range(b"", b"\xff", limit=300, reverse=True, streaming_mode=mode)
            self.assertEqual(pairs(backwards), rows[:-301:-1])
        self.assertEqual(pairs(db.get_range(b"", b"\xff", limit=7, streaming_mode=modes.exact)), rows[:7])

    def test_selectors_see_own_writes(self):
        db[b"a"] = db[b"c"] = db[b"e"] = b""

        def body(tr):
            tr[b"d"] = b""
            del tr[b"c"]
            self.assertEqual(tr.get_key(Selector.first_greater_than(b"a")), b"d")
            self.assertEqual(tr.get_key(Selector.last_less_than(b"e") - 1), b"a")
            self.assertEqual(tr.get_key(Selector.last_less_than(b"a")), b"")
            self.assertEqual(tr.get_key(Selector.first_greater_than(b"e")), b"\xff")

        transact(body)

    def test_a_read_ignores_later_writes(self):
        db[b"k"] = b"old"

        def body(tr):
            value, rows = tr[b"k"], tr[b"a":b"z"]
            tr[b"k"] = b"new"
            self.assertEqual(value, b"old")
            self.assertEqual(pairs(rows), [(b"k", b"old")])

        transact(body)

    def test_read_your_writes_can_be_turned_off(self):
        def body(tr):
            tr.options.set_read_your_writes_disable()
            tr[b"k"] = b"v"
            self.assertFalse(tr[b"k"].present())
            self.assertFails(1034, tr.watch(b"k"))

        transact(body)

    def test_size_estimates_split_points_and_boundaries(self):
        self.fill(2000, 1000)
        deadline = time.monotonic() + 120
        while transact(lambda tr: tr.get_estimated_range_size_bytes(b"row", b"rox").wait()) < 500_000:
            self.assertLess(time.monotonic(), deadline, "the estimate never caught up")
            time.sleep(0.2)
        points = transact(lambda tr: tr.get_range_split_points(b"row", b"rox", 200_000).wait())
        self.assertEqual((points[0], points[-1]), (b"row", b"rox"))
        self.assertEqual(points, sorted(set(points)))
        self.assertGreater(len(points), 2)
        boundaries = list(fdb.locality.get_boundary_keys(db, b"", b"\xff"))
        self.assertEqual(boundaries[0], b"")
        self.assertEqual(boundaries, sorted(set(boundaries)))
        for address in transact(lambda tr: fdb.locality.get_addresses_for_key(tr, b"row").wait()):
            self.assertRegex(address, rb"^127[.\d]+:\d+$")


class Writes(Case):
    def test_concurrent_increments_are_all_counted(self):
        def increment(tr):
            tr[b"read"] = b"%d" % (int(tr[b"read"].wait()) + 1)
            tr.add(b"atomic", number(1))

        db[b"read"] = b"0"
        threads = [threading.Thread(target=lambda: [transact(increment) for _ in range(10)]) for _ in range(8)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        self.assertEqual((db[b"read"], db[b"atomic"]), (b"80", number(80)))

    def test_a_conflict_names_its_keys(self):
        tr = db.create_transaction()
        tr.options.set_report_conflicting_keys()
        tr[b"calm"].wait()
        tr[b"contended"].wait()
        db[b"contended"] = b"theirs"
        tr[b"mine"] = b""
        self.assertFails(1020, tr.commit())
        prefix = b"\xff\xff/transaction/conflicting_keys/"
        report = pairs(tr.get_range_startswith(prefix))
        self.assertEqual(report, [(prefix + b"contended", b"1"), (prefix + b"contended\0", b"0")])

    def test_versionstamps(self):
        log = fdb.Subspace(("log",))

        def body(tr):
            tr.set_versionstamped_key(log.pack_with_versionstamp((fdb.tuple.Versionstamp(),)), b"entry")
            tr.set_versionstamped_value(b"last", bytes(14))
            return tr, tr.get_versionstamp()

        tr, stamp = transact(body)
        [row] = db[log.range()]
        self.assertEqual(log.unpack(row.key)[0].tr_version, stamp.wait())
        self.assertEqual(db[b"last"], stamp.wait())
        self.assertEqual(int.from_bytes(stamp.wait()[:8], "big"), tr.get_committed_version())

    def test_a_versionstamped_value_is_unreadable(self):
        tr = db.create_transaction()
        tr.set_versionstamped_value(b"k", bytes(14))
        self.assertFails(1036, tr[b"k"])

    def test_metadata_version(self):
        def bump(tr):
            tr.set_versionstamped_value(METADATA_VERSION, bytes(14))
            return tr.get_versionstamp()

        stamp = transact(bump).wait()
        self.assertEqual(db[METADATA_VERSION], stamp)

    def test_a_watch_outlives_its_transaction(self):
        watch = transact(lambda tr: tr.watch(b"watched"))
        db[b"other"] = b"1"
        self.assertFalse(watch.is_ready())
        db[b"watched"] = b"1"
        watch.wait()

    def test_a_bad_write_fails_the_commit(self):
        for code, key, value in [(2102, bytes(10_001), b""), (2103, b"k", bytes(100_001)), (2004, b"\xffk", b"")]:
            tr = db.create_transaction()
            tr[b"good"] = b""
            tr[key] = value
            self.assertFails(code, tr.commit())
        self.assertIsNone(db[b"good"])


class Lifecycle(Case):
    def test_timeout_survives_on_error_but_not_reset(self):
        tr = db.create_transaction()
        tr.options.set_timeout(10)
        time.sleep(0.1)
        self.assertFails(1031, tr[b"k"])
        self.assertFails(1031, tr.on_error(1020))
        tr.reset()
        tr[b"k"].wait()

    def test_retry_limit(self):
        tr = db.create_transaction()
        tr.options.set_retry_limit(2)
        tr.on_error(1020).wait()
        tr.on_error(1021).wait()
        self.assertFails(1020, tr.on_error(1020))
        self.assertFails(1025, tr[b"k"])

    def test_on_error_passes_on_what_it_cannot_retry(self):
        for code in (2004, 1031, 12345):
            self.assertFails(code, db.create_transaction().on_error(code))

    def test_size_limit_comes_from_the_database_unless_overridden(self):
        db.options.set_transaction_size_limit(100)
        self.addCleanup(db.options.set_transaction_size_limit, 10_000_000)
        tr = db.create_transaction()
        tr[b"k"] = bytes(1000)
        self.assertFails(2101, tr.commit())
        tr.reset()
        tr.options.set_size_limit(10_000)
        tr[b"k"] = bytes(1000)
        tr.commit().wait()

    def test_cancel_fails_what_is_pending(self):
        tr = db.create_transaction()
        watch, stamp = tr.watch(b"k"), tr.get_versionstamp()
        tr.cancel()
        for future in (watch, stamp, tr.commit()):
            self.assertFails(1025, future)

    def test_use_after_commit(self):
        tr = db.create_transaction()
        tr[b"k"] = b""
        tr.commit().wait()
        self.assertFails(2017, tr[b"k"])

    def test_system_keys_need_an_option(self):
        tr = db.create_transaction()
        self.assertFails(2004, tr[b"\xff\x02/ours"])
        tr.options.set_read_system_keys()
        self.assertFalse(tr[b"\xff\x02/ours"].present())

    def test_status(self):
        self.assertTrue(json.loads(db.get_client_status().wait())["Healthy"])
        status = json.loads(db[b"\xff\xff/status/json"])
        self.assertTrue(status["client"]["database_status"]["available"])
        cluster = status["cluster"]
        self.assertTrue(cluster["database_available"])
        self.assertTrue(status["client"]["coordinators"]["quorum_reachable"])
        self.assertEqual(cluster["recovery_state"]["name"], "fully_recovered")
        self.assertGreater(cluster["latency_probe"]["read_seconds"], 0)
        self.assertGreater(cluster["workload"]["transactions"]["committed"]["counter"], 0)
        roles = {role["role"] for process in cluster["processes"].values() for role in process["roles"]}
        self.assertLessEqual({"cluster_controller", "commit_proxy", "log", "master"}, roles)

    def test_a_malformed_cluster_file_is_refused(self):
        with tempfile.NamedTemporaryFile("w") as file, self.assertRaises(fdb.FDBError) as caught:
            print("127.0.0.1:4500", file=file, flush=True)
            fdb.open(file.name)[b"k"]
        self.assertEqual((caught.exception.code, caught.exception.description), (2104, b"Connection string invalid"))

    def test_a_cluster_file_of_foundationdbs_opens(self):
        with tempfile.NamedTemporaryFile("w") as file:
            print("fake:fake@127.0.0.1:1", file=file, flush=True)
            self.assertEqual(fdb.open(file.name)[b"\xff\xff/connection_string"], b"fake:fake@127.0.0.1:1")

    def test_a_forked_child_gets_an_error_and_does_not_wait(self):
        child = os.fork()
        if child == 0:
            try:
                signal.alarm(60)
                with self.assertRaises(fdb.FDBError) as caught:
                    db.create_transaction().get_read_version().wait()
                self.assertEqual(caught.exception.code, 2000)
                os._exit(0)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertIsNone(db[b"absent"])

    def test_tenants_are_refused(self):
        with self.assertRaises(fdb.FDBError):
            db.open_tenant(b"tenant")[b"k"] = b""


class Layers(Case):
    def test_tuples_keep_their_order(self):
        space = fdb.Subspace(("tuples",))
        ordered = [(None,), (b"\0",), ("text",), (-5,), (0,), (2**70,), (1.5,), (True,)]
        transact(lambda tr: [tr.set(space.pack(item), b"") for item in reversed(ordered)])
        self.assertEqual([space.unpack(row.key) for row in db[space.range()]], ordered)

    def test_directories(self):
        notes = fdb.directory.create_or_open(db, ("app", "notes"))
        db[notes["first"]] = b"hello"
        fdb.directory.create(db, ("app", "users"), layer=b"partition")
        moved = fdb.directory.move(db, ("app", "notes"), ("app", "archive"))
        self.assertEqual(db[moved["first"]], b"hello")
        self.assertEqual(fdb.directory.list(db, ("app",)), ["archive", "users"])
        fdb.directory.remove(db, ("app",))
        self.assertIsNone(db[moved["first"]])


if __name__ == "__main__":
    unittest.main()
