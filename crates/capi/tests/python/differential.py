"""Runs random transactions through whichever libfdb_c.so the loader finds, and tells what it saw.

    differential.py FIRST LAST            one digest for each seed
    differential.py FIRST LAST --verbose  every call and its answer, to compare with diff

The answers depend only on the seed, so two correct libraries print the same. differential.expected holds
what FoundationDB 7.3.79 printed. This script wipes the database, and must be its only user.

Conflict ranges are observed by their effect: a rival changes one key before the commit, and a bystander that
read another key commits after it. Whatever the library, if the rival changed an answer, the commit must fail.

Each round has one of three mixes, to stay clear of two places where the libraries rightly differ
(see journal/c-api-conformance.md):
- FoundationDB's selectors count a key that compare_and_clear has left absent.
- Where a range's selectors have offsets, libraries may look at, and so conflict on, different keys.
"""

import hashlib
import itertools
import random
import struct
import sys

import fdb

fdb.api_version(730)
db = fdb.open()

# Few keys, with neighbours and prefixes among them, so that operations meet at their edges.
KEYS = [b"", b"\0", b"a", b"a\0", b"a\0\0", b"aa", b"b", b"b\xff", b"c", b"c\0", b"d", b"e", b"f", b"\xfe\xff"]
BOUNDS = KEYS + [b"\xff"]
PROBES = KEYS + [b"a\x01", b"bb", b"cc", b"dd", b"z"]
ATOMICS = "add bit_and bit_or bit_xor max min byte_max byte_min append_if_fits compare_and_clear".split()
TRANSIENT = {1007, 1009, 1021, 1037}
ROUNDS = 10
LEFT_OUT_OF_MIX = {
    "writes": {"get_key"},
    "keys": {"compare_and_clear"},
    "offsets": {"compare_and_clear", "set_versionstamped_key", "set_versionstamped_value"},
}


def value(rng):
    if rng.random() < 0.1:
        return b"x" * 200  # Two of these overflow a small batch.
    return bytes(rng.choices(b"\0\x01\xff", k=rng.randrange(4)))


def span(rng):
    return sorted(rng.choices(BOUNDS, k=2))


def selector(rng, key, offsets):
    return (key, rng.random() < 0.5, rng.randint(-3, 4) if offsets and rng.random() < 0.7 else 1)


def random_call(rng, mix):
    key, snapshot = rng.choice(KEYS), rng.random() < 0.25
    selectors = [selector(rng, bound, mix == "offsets") for bound in span(rng)]
    calls = [
        (12, ("get", snapshot, key)),
        (12, ("get_key", snapshot, selector(rng, rng.choice(BOUNDS), True))),
        (25, ("get_range", snapshot, *selectors, rng.choice([0, 0, 1, 2, 5]), rng.random() < 0.5, rng.random() < 0.5)),
        (12, ("set", key, value(rng))),
        (6, ("clear", key)),
        (8, ("clear_range", *span(rng))),
        (18, (rng.choice(ATOMICS), key, value(rng))),
        (3, ("add_read_conflict_range", *span(rng))),
        (2, ("add_write_conflict_range", *span(rng))),
        (1, ("set_versionstamped_value", key, bytes(14))),
        (1, ("set_versionstamped_key", key + b"v" + bytes(10) + struct.pack("<I", len(key) + 1), b"stamped")),
        (2, ("set_next_write_no_write_conflict_range",)),
        (1, ("set_snapshot_ryw_disable",)),
        (1, ("set_snapshot_ryw_enable",)),
    ]
    weights, choices = zip(*(call for call in calls if call[1][0] not in LEFT_OUT_OF_MIX[mix]))
    return rng.choices(choices, weights)[0]


def start(tr, name, *args):
    """Makes one call. For a read, returns a function that waits for the answer."""
    if not name.startswith("get"):
        getattr(tr if args else tr.options, name)(*args)
        return None
    snapshot, *args = args
    reader = tr.snapshot if snapshot else tr
    if name == "get":
        return reader.get(args[0]).wait
    if name == "get_key":
        return reader.get_key(fdb.KeySelector(*args[0])).wait
    begin, end, limit, reverse, small = args
    mode = fdb.StreamingMode.small if small else fdb.StreamingMode.want_all
    rows = reader.get_range(fdb.KeySelector(*begin), fdb.KeySelector(*end), limit, reverse, mode)
    return lambda: [(row.key, row.value) for row in rows]


def outcome(wait):
    try:
        return wait()
    except fdb.FDBError as error:
        if error.code in TRANSIENT:
            raise
        return f"error {error.code}"


@fdb.transactional
def load(tr, rows):
    del tr[:]
    for row in rows:
        tr.set(*row)


def run_calls(tr, seed, mix):
    rng, late = random.Random(seed), []
    for _ in range(rng.randint(1, 10)):
        call = random_call(rng, mix)
        wait = start(tr, *call)
        # Some reads stay in flight while later writes are made. Not one that may take several batches,
        # since the later batches see those writes and libraries may cut batches where they like.
        single_batch = call[0] in ("get", "get_key") or (call[0] == "get_range" and call[4] == 1)
        if rng.random() < 0.3 and single_batch:
            late.append((call, wait))
            yield call, "in flight"
        else:
            yield call, wait and outcome(wait)
    for call, wait in late:
        yield call, outcome(wait)


def run_round(rng):
    density, calls_seed, mix = rng.random(), rng.random(), rng.choice(list(LEFT_OUT_OF_MIX))
    rows = [(key, value(rng)) for key in KEYS if rng.random() < density]
    load(db, rows)
    yield ("load", mix), rows

    tr, bystander = db.create_transaction(), db.create_transaction()
    tr.get_read_version().wait()
    bystander.get_read_version().wait()
    answers = list(run_calls(tr, calls_seed, mix))
    yield from answers

    changed, read = rng.choices(PROBES, k=2)
    if changed in dict(rows) and rng.random() < 0.7:
        del db[changed]
    else:
        db[changed] = b"rival"
    answers_now = run_calls(db.create_transaction(), calls_seed, mix)
    stale = [call for (call, then), (_, now) in zip(answers, answers_now) if then != now and not call[1]]

    tr.add_write_conflict_key(b"\xfe\xff\xff")  # A read-only transaction would not be checked.
    stamp = tr.get_versionstamp()
    failure = outcome(tr.commit().wait)
    if stale and not failure:
        yield ("committed although a rival changed", changed), stale
    if mix == "offsets":
        return
    yield ("commit after a rival changed", changed), failure
    if failure is None:
        bystander.add_read_conflict_key(read)
        bystander.add_write_conflict_key(b"\xfe\xff\xff")
        yield ("commit a bystander that read", read), outcome(bystander.commit().wait)
        # Versionstamps differ between clusters.
        yield "result", [[part.replace(bytes(stamp.wait()), b"<stamp>") for part in (row.key, row.value)] for row in db[:]]


def transcript(seed):
    for index in range(ROUNDS):
        for attempt in itertools.count():
            try:
                lines = list(run_round(random.Random(seed * ROUNDS + index)))
                break
            except fdb.FDBError as error:
                if error.code not in TRANSIENT or attempt == 10:
                    raise
        yield from (f"{seed}.{index} {call} -> {answer}".replace("x" * 200, "<x200>") for call, answer in lines)


for seed in range(int(sys.argv[1]), int(sys.argv[2])):
    text = "\n".join(transcript(seed))
    print(text if "--verbose" in sys.argv else f"{seed} {hashlib.sha256(text.encode()).hexdigest()[:16]}")
