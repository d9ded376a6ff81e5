"""What single transactions are promised beside a recovery, a line for a hot key, or a costly conflict check."""

import contextlib
import os
import signal
import sys
import threading
from time import monotonic as now
from time import sleep

from rig import BIN, Rig

from .backups import read_version
from .common import scenario


def error_of(work):
    try:
        work()
    except sys.modules["fdb"].FDBError as error:
        return error.code


@contextlib.contextmanager
def meanwhile(work, threads):
    """Repeats `work` on so many threads."""
    over = threading.Event()

    def repeat():
        while not over.is_set():
            work()

    running = [threading.Thread(target=repeat, daemon=True) for _ in range(threads)]
    [it.start() for it in running]
    yield
    over.set()
    [it.join() for it in running]


@scenario
def carry_on(folder, rounds=6):
    """A transaction that began before a recovery goes on reading its snapshot, and versions keep their pace (T15)."""
    rig = Rig(folder, clients=1)
    db = rig.database()
    for round in range(rounds):
        role, db[b"row"] = ["sequencer", "controller", "log"][round % 3], b"before"
        m, generation = rig.holders(role)[0], rig.status()["generation"]
        tr, began = db.create_transaction(), now()
        version = tr.get_read_version().wait()
        rig.signal(m, signal.SIGSTOP) if round >= 3 else rig.kill(m)
        rig.wait("a recovery", lambda: ((rig.last or {}).get("generation") or 0) > generation, 2.5)
        db[b"row"] = b"after"
        later = read_version(db)
        passed, age = (later - version) / 1e6, now() - began
        error = error_of(lambda: rig.demand("P2", tr[b"row"] == b"before", "it left its snapshot"))
        rig.say(f"without the {role}, {age:.2f} s took {passed:.2f} million versions, and the read gave error {error}")
        rig.demand("T15", passed < age + 0.5, "the versions jumped")
        rig.demand("T15", not error or now() - began > 4.5, f"the reader got {error}")
        rig.signal(m, signal.SIGCONT) if round >= 3 else rig.start(m)
        rig.settle()
    return rig


@scenario
def costly_check(folder, counts=(2000, 20_000, 190_000), writers=4):
    """Many reads that are older than very many writes commit, or are too old and are retried. Nobody waits (T14)."""
    rig = Rig(folder, clients=1, tuning="", memory="2048MiB")
    db, errors = rig.database(), {}

    def read(tr, count):
        for _ in range(count):
            key = b"x" + os.urandom(5)
            tr.add_read_conflict_range(key + b"a", key + b"b")
        tr.add(b"costly", b"\1")

    for count in counts:
        others, tr = [db.create_transaction() for _ in range(writers)], db.create_transaction()
        for other in others * 100_000:
            key = b"x" + os.urandom(5)
            other.add_write_conflict_range(key + b"c", key + b"d")
        read(tr, count)
        with rig.window(f"{count} reads", gap={"T14": 2}, recoveries={"T14": 0}, no_errors="T14"):
            began = now()
            tr.get_read_version().wait()
            [error_of(lambda: other.commit().wait()) for other in others]
            errors[count] = error_of(lambda: tr.commit().wait())
            rig.say(f"after {now() - began:.1f} s, it ended with error {errors[count]}")
            assert now() - began < 4.5, "it may simply have been too old"
            if errors[count]:
                rig.demand("T14", errors[count] in (1007, 1037), "it was refused, and not as too old")
                again = sys.modules["fdb"].transactional(read)
                rig.demand("T14", not error_of(lambda: again(db, count)), "the loop gave up")
    rig.demand("P4", db[b"costly"] == bytes([len(counts)]), "the count of their commits is wrong")
    return rig


@scenario
def turn_wait(folder, seconds=8, cap_ms=20):
    """In a long line for a hot key, `max_retry_delay` caps the wait from a conflict to the next read (T16)."""
    rig = Rig(folder, clients=1, tuning="")
    db, medians = rig.database(), {}

    @sys.modules["fdb"].transactional
    def slowly(tr):
        tr[b"hot"].wait()
        sleep(0.005)
        tr[b"hot"] = b""

    with meanwhile(lambda: slowly(db), 40):
        for cap in None, cap_ms:
            waits, end = [], now() + seconds
            while now() < end:
                tr = db.create_transaction()
                if cap:
                    tr.options.set_max_retry_delay(cap)
                tr[b"hot"].wait()
                sleep(0.05)
                tr[b"hot"] = b""
                if code := error_of(lambda: tr.commit().wait()):
                    began = now()
                    tr.on_error(code).wait()
                    tr[b"hot"].wait()
                    waits.append(now() - began)
                tr.cancel()
            medians[cap] = round(1000 * sorted(waits)[len(waits) // 2])
    rig.say(f"the median waits in ms, by their cap: {medians}")
    assert medians[None] > 4 * cap_ms, "the line was too short to tell"
    rig.demand("T16", medians[cap_ms] < 3 * cap_ms, "the cap was not kept")
    return rig


@scenario
def tuples(folder):
    """The keys that the layers write are tuples to FoundationDB's Python binding, and sort as those do (L4)."""
    rig = Rig(folder, clients=0)
    rig.background("application", f"{BIN}/examples/application", rig.file, "5").wait(120)
    db, codec = rig.database(), sys.modules["fdb"].tuple
    keys = [row.key for name in (b"notes", "notes", b"jobs", "jobs") for row in db[codec.range((name,))]]
    assert len(keys) > 100
    unpacked = [codec.unpack(key) for key in keys]
    rig.demand("L4", [codec.pack(it) for it in unpacked] == keys, "a key is packed differently")
    pairs = [(a, b) for a, b in zip(unpacked, unpacked[1:]) if a[0] == b[0]]
    rig.demand("L4", all(codec.compare(a, b) < 0 for a, b in pairs), "keys are out of their tuples' order")
    rig.say(f"{len(keys)} keys, from {unpacked[0]} to {unpacked[-1]}")
    return rig
