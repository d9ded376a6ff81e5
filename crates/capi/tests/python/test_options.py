"""Every option of FoundationDB 7.3.79, and what it does to the outcome of one transaction."""

import os
import struct
import time
import unittest
from collections.abc import Callable
from typing import Any

import fdb  # type: ignore[import-not-found]

fdb.api_version(730)
db = fdb.open()

Outcome = dict[str, object]
UNSUPPORTED: Outcome = {"option": 2108}
UNKNOWN: Outcome = {"option": 2007}
SAME: Outcome = {}
OWN_CONFLICTS = b"\xff\xff/transaction/"


def number(n: int) -> bytes:
    return struct.pack("<q", n)


def failing(code: int, *steps: str) -> Outcome:
    return dict.fromkeys(steps, code)


PLAIN: Outcome = {
    "option": None,
    "read": b"new",
    "snapshot": b"new",
    "system read": 2004,
    "write conflicts": 2,
    "across modules": 2112,
    "watch": None,
    "commit": None,
    "stored": b"new",
    "retry": None,
    "stamped read": 1036,
    "system write": 2004,
    "special write": 2114,
    "conflicting keys": 0,
}
NO_SNAPSHOT_RYW: Outcome = {"snapshot": b"old"}
UNCOMMITTED: Outcome = {"stored": b"old"}
TOO_LARGE = failing(2101, "commit", "conflicting keys") | UNCOMMITTED
READ_ONLY = failing(2023, "commit", "conflicting keys") | UNCOMMITTED
BYPASS: Outcome = {"stamped read": bytes(14)}
REPORTED: Outcome = {"conflicting keys": 2}
NO_RYW: Outcome = {"read": b"old", "snapshot": b"old", "watch": 1034, "stamped read": b"new"}

# Each row: the options' numbers, the value that they are given, and how the outcome differs from PLAIN.
Table = list[tuple[list[int], bytes | None, Outcome]]
TRANSACTION: Table = [
    ([10, 20, 21, 23, 52, 110, 120, 130, 200, 201, 303, 304, 406, 505], None, SAME),
    ([507, 508, 509, 510, 511, 600, 700, 701, 711, 1000, 1101, 404], None, SAME),
    ([401, 402, 403, 800, 801], b"name", SAME),
    ([405, 502], number(100), SAME),
    ([900], bytes(33), SAME),
    ([30], None, {"write conflicts": 0}),
    ([51], None, NO_RYW),
    ([301], None, {"system read": None, "system write": None}),
    ([302], None, {"system read": None}),
    ([500], number(60_000), SAME),
    ([501], number(0), {"retry": 1020}),
    ([503], number(32), TOO_LARGE),
    ([601], None, NO_SNAPSHOT_RYW),
    ([702], None, READ_ONLY),
    ([712], None, REPORTED),
    ([713], None, {"across modules": 2108}),
    ([714], None, {"special write": 2108}),
    ([1100], None, BYPASS),
    ([300, 2000], None, UNSUPPORTED),
    # FoundationDB hides these from its bindings.
    ([40, 50, 400, 504, 710, 1102], None, UNKNOWN),
]
DATABASE: Table = [
    ([26, 504, 505, 506, 701], None, SAME),
    ([21, 22], b"name", SAME),
    ([10, 405, 502, 900], number(100), SAME),
    ([20], number(0), {"watch": 1032}),
    ([27], None, NO_SNAPSHOT_RYW),
    ([500], number(60_000), SAME),
    ([501], number(0), {"retry": 1020}),
    ([503], number(32), TOO_LARGE),
    ([700], None, BYPASS),
    ([702], None, REPORTED),
    ([800], None, UNSUPPORTED),
]
NETWORK: Table = [
    ([37, 38, 48, 49, 60, 61, 64, 67, 68, 69, 70, 71, 72, 80, 81], None, SAME),
    ([10, 20, 30, 33, 34, 35, 36, 39, 41, 62, 63, 66, 90, 91], b"name", SAME),
    ([31, 32, 50, 51, 65, 82, 83], number(1), SAME),
    ([40], b"min_trace_severity=10", SAME),
    ([40], b"value_size_limit=2", UNSUPPORTED),
    ([40], b"KEY_SIZE_LIMIT=2", UNSUPPORTED),
    ([42, 43, 45, 46, 47, 52, 53, 54], b"name", UNSUPPORTED),
    ([1000, 1001, 1002], None, UNKNOWN),
]


def attempt(step: Callable[[], Any]) -> object:
    """What the step returns, or its error's number."""
    try:
        return step()
    except fdb.FDBError as error:
        return error.code


def value(future: Any) -> bytes | None:
    return bytes(future) if future.present() else None


def rows(tr: Any, prefix: bytes, end: bytes = b"") -> int:
    return len(list(tr.get_range(prefix, end or prefix + b"\xff")))


def play(begin: Callable[[], Any]) -> Outcome:
    """Runs every step, on transactions that `begin` makes."""
    key, outcome = b"a key of some length", {}
    db[key] = b"old"
    tr = begin()
    tr[key] = b"new"
    outcome["read"] = attempt(lambda: value(tr[key]))
    outcome["snapshot"] = attempt(lambda: value(tr.snapshot[key]))
    outcome["system read"] = attempt(lambda: value(tr.snapshot[b"\xff\x02/ours"]))
    outcome["write conflicts"] = attempt(lambda: rows(tr, OWN_CONFLICTS + b"write_conflict_range/"))
    outcome["across modules"] = attempt(lambda: rows(tr, OWN_CONFLICTS, b"\xff\xff0"))
    watch = tr.watch(key)
    outcome["watch"] = attempt(watch.wait) if watch.is_ready() else None
    outcome["commit"] = attempt(tr.commit().wait)
    outcome["stored"] = bytes(db[key])
    outcome["retry"] = attempt(begin().on_error(fdb.FDBError(1020)).wait)

    db[key] = b"new"
    tr = begin()
    tr.set_versionstamped_value(key, bytes(14))
    outcome["stamped read"] = attempt(lambda: value(tr[key]))
    for step, written in [("system write", b"\xff\x02/ours"), ("special write", b"\xff\xff/ours")]:
        tr = begin()
        tr[written] = b""
        outcome[step] = attempt(tr.get_approximate_size().wait)
        outcome[step] = outcome[step] if outcome[step] in (2004, 2108, 2114) else None

    tr = begin()
    tr.get_read_version().wait()
    tr.add_read_conflict_key(key)
    tr[key + b"2"] = db[key] = b"rival"
    error = attempt(tr.commit().wait)
    outcome["conflicting keys"] = rows(tr, OWN_CONFLICTS + b"conflicting_keys/") if error == 1020 else error
    return outcome


def set_on(target: Any, option: int, parameter: bytes | None) -> object:
    return attempt(lambda: target._set_option(option, parameter, len(parameter or b"")))


def with_options(*options: int, parameter: bytes | None = None) -> Any:
    tr = db.create_transaction()
    for option in options:
        set_on(tr, option, parameter)
    return tr


class Options(unittest.TestCase):
    maxDiff = None

    def check(self, table: Table, outcome: Callable[[int, bytes | None], Outcome]) -> None:
        for options, parameter, differences in table:
            for option in options:
                with self.subTest(option=option, parameter=parameter):
                    self.assertEqual(outcome(option, parameter), PLAIN | differences)

    def test_transaction_options(self) -> None:
        def outcome(option: int, parameter: bytes | None) -> Outcome:
            accepted = set_on(db.create_transaction(), option, parameter)
            return {"option": accepted} | play(lambda: with_options(option, parameter=parameter))

        self.check(TRANSACTION, outcome)

    def test_database_options(self) -> None:
        def outcome(option: int, parameter: bytes | None) -> Outcome:
            fdb.impl.open_databases.clear()
            other = fdb.open(os.environ["FDB_CLUSTER_FILE"])
            return {"option": set_on(other, option, parameter)} | play(other.create_transaction)

        self.check(DATABASE, outcome)

    def test_network_options(self) -> None:
        def outcome(option: int, parameter: bytes | None) -> Outcome:
            return {"option": set_on(fdb.options._parent, option, parameter)} | play(db.create_transaction)

        self.check(NETWORK, outcome)

    def test_lock_aware_undoes_read_lock_aware_in_either_order(self) -> None:
        for options in [(700, 702), (702, 700)]:
            tr = with_options(*options)
            tr[b"key"] = b""
            tr.commit().wait()

    def test_read_lock_aware_refuses_a_write_conflict_and_lasts_for_one_attempt(self) -> None:
        self.assertIsNone(attempt(with_options(702).commit().wait))
        tr = with_options(702)
        tr.add_write_conflict_key(b"key")
        self.assertEqual(attempt(tr.commit().wait), 2023)
        tr.on_error(fdb.FDBError(1020)).wait()
        tr[b"key"] = b""
        tr.commit().wait()

    def test_a_range_read_prefetches_for_later_gets(self) -> None:
        db[b"entry/7"], db[b"entry/8"], db[b"row/7/name"] = b"", b"", b"ada"
        tr = with_options(9000, parameter=struct.pack("<HH", 6, 4) + b"row/" + b"/name")
        self.assertEqual(rows(tr, b"entry/"), 2)
        self.assertEqual([value(tr[b"row/7/name"]), value(tr[b"row/8/name"])], [b"ada", None])
        for bad in [b"", struct.pack("<HH", 0, 9) + b"row/", struct.pack("<HH", 0, 1) + b"\xff"]:
            self.assertEqual(attempt(with_options(9000, parameter=bad)[b"key"].wait), 2006)

    def test_a_timeout_ends_the_transaction(self) -> None:
        tr = with_options(500, parameter=number(1))
        time.sleep(0.01)
        self.assertEqual(attempt(tr[b"key"].wait), 1031)

    def test_one_read_gives_all_kinds_of_conflict_ranges(self) -> None:
        tr = db.create_transaction()
        tr.add_read_conflict_key(b"read")
        tr.add_write_conflict_key(b"written")
        self.assertEqual(rows(tr, OWN_CONFLICTS), 4)


if __name__ == "__main__":
    unittest.main()
