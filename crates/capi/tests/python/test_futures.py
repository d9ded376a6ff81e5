"""The order in which futures become ready, the size of a mapped batch, and cluster files that change."""

import ctypes
import os
import socket
import tempfile
import threading
import time
import unittest
from functools import partial
from pathlib import Path
from typing import Any

import fdb  # type: ignore[import-not-found]
import fdb.tuple  # type: ignore[import-not-found]

fdb.api_version(730)
CLUSTER = Path(os.environ["FDB_CLUSTER_FILE"]).read_text()
db = fdb.open()


def error_of(future: Any) -> int:
    try:
        future.wait()
    except fdb.FDBError as error:
        return int(error.code)
    return 0


class Order(unittest.TestCase):
    def test_the_stamp_and_failed_watches_are_ready_before_their_commit(self) -> None:
        def look(futures: list[Any], seen: list[bool], done: threading.Event, _commit: Any) -> None:
            seen.extend(future.is_ready() for future in futures)
            done.set()

        for kind in ["commits", "conflicts", "is read-only"] * 50:
            tr, done = db.create_transaction(), threading.Event()
            futures = [tr.get_versionstamp()]
            if kind != "is read-only":
                tr[b"written"] = b""
            if kind == "conflicts":
                tr[b"read"].wait()
                futures.append(tr.watch(b"watched"))
                db[b"read"] = b""
            seen: list[bool] = []
            commit = tr.commit()
            commit.on_ready(partial(look, futures, seen, done))
            done.wait()
            self.assertEqual(seen, [True] * len(futures), kind)

    def test_a_ready_read_that_nobody_has_looked_at_conflicts_and_keeps_its_rows(self) -> None:
        for way in ["commit", "reset", "list"] * 20:
            db[b"unseen/1"], db[b"unseen/2"] = b"1", b"2"
            tr, done = db.create_transaction(), threading.Event()
            begin, end = (fdb.KeySelector.first_greater_or_equal(key) for key in [b"unseen/", b"unseen0"])
            read = tr._get_range(begin, end, 1, fdb.StreamingMode.want_all, 1, False)
            read.on_ready(partial(lambda event, _read: event.set(), done))
            done.wait()
            if way == "commit":
                db[b"unseen/2"], tr[b"written"] = b"", b""
                self.assertEqual(error_of(tr.commit()), 0)
            elif way == "reset":
                tr.reset()
            else:
                prefix = b"\xff\xff/transaction/read_conflict_range/"
                bounds = [row.key[len(prefix) :] for row in tr.get_range_startswith(prefix)]
                self.assertEqual(bounds, [b"unseen/", b"unseen/1\0"])
            self.assertEqual([row.value for row in read.wait()[0]], [b"1"])

    def test_a_watch_stops_counting_when_it_or_its_attempt_is_ended(self) -> None:
        db.options.set_max_watches(1)
        self.addCleanup(db.options.set_max_watches, 10_000)
        for way in ["future", "cancel", "reset", "retry"] * 50:
            tr, other = db.create_transaction(), db.create_transaction()
            old = tr.watch(b"old")
            if way == "future":
                old.cancel()
            elif way == "retry":
                tr.on_error(fdb.FDBError(1020))
            else:
                getattr(tr, way)()
            self.assertTrue(old.is_ready(), way)
            new = other.watch(b"new")
            self.assertFalse(new.is_ready(), way)
            new.cancel()


class ClusterFiles(unittest.TestCase):
    def setUp(self) -> None:
        db[b"key"] = b"value"
        self.path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "fdb.cluster"
        # Bound, and not listening, so that nobody answers there.
        silent = self.enterContext(socket.socket())
        silent.bind(("127.0.0.1", 0))
        self.nowhere = f"127.0.0.1:{silent.getsockname()[1]}"

    def test_a_bad_file_fails_transactions_until_it_is_mended(self) -> None:
        for number, (text, code) in enumerate([(None, 1515), ("", 2104), ("words", 2104)]):
            path = self.path.with_suffix(f".{number}")
            if text is not None:
                path.write_text(text)
            other = fdb.open(str(path))
            tr = other.create_transaction()
            self.assertEqual([error_of(tr[b"key"]), error_of(tr.commit())], [code, code])
            path.write_text(CLUSTER)
            self.assertEqual(other[b"key"], b"value")

    def test_a_waiting_read_goes_on_when_the_file_is_corrected(self) -> None:
        for number, name in enumerate([CLUSTER.split("@")[0], "another:cluster"]):
            path = self.path.with_suffix(f".{number}")
            path.write_text(f"{name}@{self.nowhere}")
            tr = fdb.open(str(path)).create_transaction()
            tr.options.set_timeout(60_000)
            read = tr[b"key"]
            for text in ["half:written@", CLUSTER]:
                time.sleep(1.2)
                self.assertFalse(read.is_ready())
                path.write_text(text)
            self.assertEqual(read.wait(), b"value")

    def test_a_client_that_has_reached_a_cluster_stays_with_it(self) -> None:
        self.path.write_text(CLUSTER)
        other = fdb.open(str(self.path))
        before = other[b"\xff\xff/connection_string"]
        self.assertEqual(other[b"key"], b"value")
        self.path.write_text(f"another:cluster@{self.nowhere}")
        time.sleep(2.5)
        self.assertEqual((other[b"key"], other[b"\xff\xff/connection_string"]), (b"value", before))


class MappedRanges(unittest.TestCase):
    """The binding has no mapped ranges, so these call the library."""

    def batch(self, tr: Any, limit: int, target_bytes: int, reverse: bool = False, error: int = 0) -> tuple[int, bool]:
        library, index = fdb.impl._capi, fdb.tuple.range(("index",))
        mapper = fdb.tuple.pack(("record", "{K[1]}", "{...}"))
        library.fdb_transaction_get_mapped_range.restype = ctypes.c_void_p
        bounds = [part for key in (index.start, index.stop) for part in (key, len(key), 0, 1)]
        rest = [mapper, len(mapper), limit, target_bytes, -2, 0, 0, int(reverse)]
        future = ctypes.c_void_p(library.fdb_transaction_get_mapped_range(ctypes.c_void_p(tr.tpointer), *bounds, *rest))
        library.fdb_future_block_until_ready(future)
        rows, count, more = ctypes.c_void_p(), ctypes.c_int(), ctypes.c_int()
        outputs = [ctypes.byref(rows), ctypes.byref(count), ctypes.byref(more)]
        self.assertEqual(library.fdb_future_get_mappedkeyvalue_array(future, *outputs), error)
        library.fdb_future_destroy(future)
        return count.value, bool(more.value)

    def test_an_own_versionstamp_fails_the_batch_and_not_the_commit(self) -> None:
        db[fdb.tuple.pack(("index", 0))] = b""
        self.addCleanup(db.clear, fdb.tuple.pack(("record", 0, "stamped")))
        tr = db.create_transaction()
        tr.set_versionstamped_value(fdb.tuple.pack(("record", 0, "stamped")), bytes(14))
        self.batch(tr, 1, 0, error=2039)
        self.assertEqual(error_of(tr.commit()), 0)

    def test_a_batch_holds_and_conflicts_on_only_what_fits_its_limits(self) -> None:
        tr = db.create_transaction()
        for number in range(300):
            tr[fdb.tuple.pack(("index", number))] = b""
            for part in range(3):
                tr[fdb.tuple.pack(("record", number, part))] = bytes(10_000 if number < 100 else 1)
        tr.commit().wait()
        cases = [(0, 80_000, False, 3), (0, 1, False, 1), (0, 0, False, 35), (2, 0, False, 2), (150, 0, True, 150)]
        for limit, target_bytes, reverse, count in cases:
            first, beyond = (299, 299 - count) if reverse else (0, count)
            for rival, code in [(("index", beyond), 0), (("record", beyond, 0), 0), (("index", first), 1020), (("record", first, 0), 1020)]:
                tr, key = db.create_transaction(), fdb.tuple.pack(rival)
                self.assertEqual(self.batch(tr, limit, target_bytes, reverse), (count, True))
                db[key] = db[key]
                tr[b"written"] = b""
                self.assertEqual(error_of(tr.commit()), code, (rival, count))


if __name__ == "__main__":
    unittest.main()
