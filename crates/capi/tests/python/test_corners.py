"""Corners of transactions, in which FoundationDB's source says what must happen."""

import itertools
import struct
import unittest
from typing import Any

import fdb  # type: ignore[import-not-found]

fdb.api_version(730)
db = fdb.open()

UNSUPPORTED = 2108
WRITE_CONFLICTS = b"\xff\xff/transaction/write_conflict_range/"
AT_OFFSET_4 = struct.pack("<I", 4)


def code(future: Any) -> int:
    try:
        future.wait()
    except fdb.FDBError as error:
        return int(error.code)
    return 0


def system() -> Any:
    tr = db.create_transaction()
    tr.options.set_access_system_keys()
    return tr


class SystemKeys(unittest.TestCase):
    def test_a_lock_or_setting_that_would_be_ignored_is_refused(self) -> None:
        for key in [b"\xff/dbLocked", b"\xff/conf/excluded/1.2.3.4", b"\xff\x02/healthyZone"]:
            for write in ["set", "set_versionstamped_value"]:
                tr = system()
                tr[b"beside"] = b""
                getattr(tr, write)(key, bytes(30))
                self.assertEqual(code(tr.commit()), UNSUPPORTED, key)
        self.assertIsNone(db[b"beside"])
        tr = system()
        self.assertFalse(tr[b"\xff/dbLocked"].present())

    def test_a_description_that_we_lack_does_not_read_as_empty(self) -> None:
        for key in [b"\xff/coordinators", b"\xff/conf/", b"\xff\x02/timeKeeper/map/"]:
            self.assertEqual(code(db.create_transaction()[key]), 2004)
            first = fdb.KeySelector.first_greater_or_equal(key)
            tr = system()
            self.assertEqual([code(tr[key]), code(tr.get_key(first))], [UNSUPPORTED] * 2)
            self.assertEqual(code(tr.watch(key)), UNSUPPORTED)
            with self.assertRaises(fdb.FDBError) as raised:
                list(tr.get_range_startswith(key))
            self.assertEqual(raised.exception.code, UNSUPPORTED)


class BoundedAdds(unittest.TestCase):
    @staticmethod
    def add(tr: Any, key: bytes, amount: int, least: int, most: int) -> Any:
        tr._atomic_operation(200, key, struct.pack("<qqq", amount, least, most))
        return tr

    def test_a_refusal_is_final_and_nothing_of_its_transaction_takes_effect(self) -> None:
        first, second = db.create_transaction(), db.create_transaction()
        for tr in [first, second]:
            tr.get_read_version().wait()
            self.add(tr, b"stock", 2, 0, 3)
        second[b"beside stock"] = b""
        self.assertEqual([code(first.commit()), code(second.commit())], [0, 6100])
        self.assertEqual(code(second.on_error(6100)), 6100)
        self.assertEqual([db[b"stock"], db[b"beside stock"]], [struct.pack("<q", 2), None])

    def test_a_sum_that_overflows_and_a_short_operand_are_refused(self) -> None:
        db[b"full"] = struct.pack("<q", 2**63 - 1)
        tr = self.add(db.create_transaction(), b"full", 1, -(2**63), 2**63 - 1)
        self.assertEqual(code(tr.commit()), 6100)
        tr = db.create_transaction()
        tr._atomic_operation(200, b"full", bytes(8))
        self.assertEqual(code(tr.commit()), 2000)


class Retries(unittest.TestCase):
    def test_what_is_called_during_the_backoff_is_no_part_of_the_retry(self) -> None:
        tr = db.create_transaction()
        for _ in range(7):  # Each doubles the backoff.
            tr.on_error(1037).wait()
        for number in itertools.count():
            key, backoff = b"straggler/%d" % number, tr.on_error(1037)
            tr.add(key, b"\1")
            read, commit = tr[key], tr.commit()
            if not backoff.is_ready():
                break
        backoff.wait()
        self.assertEqual([code(read), code(commit)], [1025, 1025])
        self.assertFalse(tr[key].present())

    def test_a_retry_has_the_defaults_with_which_its_transaction_began(self) -> None:
        tr = db.create_transaction()
        db.options.set_snapshot_ryw_disable()
        self.addCleanup(db.options.set_snapshot_ryw_enable)
        for begin_again, sees_write in [(lambda: tr.on_error(1020).wait(), True), (tr.reset, False)]:
            begin_again()
            tr[b"uncommitted"] = b""
            self.assertEqual(tr.snapshot[b"uncommitted"].present(), sees_write)

    def test_read_your_writes_can_be_disabled_until_a_read_or_write(self) -> None:
        tr = db.create_transaction()
        tr.get_estimated_range_size_bytes(b"a", b"b").wait()
        tr.add_read_conflict_key(b"a")
        tr.options.set_read_your_writes_disable()
        tr[b"uncommitted"] = b""
        self.assertFalse(tr[b"uncommitted"].present())


class Versionstamps(unittest.TestCase):
    def test_a_bypassed_key_shows_the_read_version_or_zeros(self) -> None:
        for has_read in [False, True]:
            tr = db.create_transaction()
            tr.options.set_bypass_unreadable()
            version = tr.get_read_version().wait() if has_read else 0
            tr.set_versionstamped_key(b"see/" + b"\xff" * 10 + AT_OFFSET_4, b"")
            keys = [row.key for row in tr.get_range_startswith(b"see/")]
            self.assertEqual(keys, [b"see/" + struct.pack(">QH", version, 0) + AT_OFFSET_4])

    def test_a_stamped_key_is_among_the_write_conflicts(self) -> None:
        def edges(tr: Any) -> list[bytes]:
            return [row.key.removeprefix(WRITE_CONFLICTS) for row in tr.get_range_startswith(WRITE_CONFLICTS)]

        def write(tr: Any) -> tuple[Any, Any]:
            tr.set_versionstamped_key(b"log/0123456789" + AT_OFFSET_4, b"")
            self.assertEqual(edges(tr), [b"log/" + bytes(10), b"log/" + b"\xff" * 10 + b"\0"])
            return tr, tr.get_versionstamp()

        tr, stamp = fdb.transactional(write)(db)
        key = b"log/" + bytes(stamp.wait())
        self.assertEqual(edges(tr), [key, key + b"\0"])

    def test_a_commit_that_conflicts_has_no_valid_version(self) -> None:
        tr = db.create_transaction()
        tr[b"contested"].wait()
        tr[b"contested"] = db[b"contested"] = b""
        stamp = tr.get_versionstamp()
        self.assertIn(code(tr.commit()), [1007, 1020])
        self.assertEqual(code(stamp), 2020)


if __name__ == "__main__":
    unittest.main()
