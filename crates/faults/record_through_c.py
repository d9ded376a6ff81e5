#!/usr/bin/env python3
"""Records a history through libfdb_c.so and FoundationDB's Python binding, for `ledgerline-faults check`.

    LD_LIBRARY_PATH=target/release record_through_c.py CLUSTER_FILE SECONDS HISTORY

It aims at what the Rust recorder cannot reach: futures that are awaited, called back, cancelled and
dropped from many threads, `on_error`, key selectors, streaming modes and read-your-writes.
The events are those of src/history.rs.
"""
import hashlib
import itertools
import json
import random
import struct
import sys
import threading
import time

import fdb

fdb.api_version(730)

KEYS, THREADS = 5000, 24
PREFIX = b"faults/c%08x/" % random.getrandbits(32)
RECEIPTS = PREFIX + b"r"
# The errors after which docs/c-api.md does not promise that a commit wrote nothing.
UNKNOWN = {1021, 1022, 1025, 1031, 1101, 2017}
NOBODYS_KEY = 2**32 - 1

cluster_file, seconds, path = sys.argv[1:]
db, out, lock = fdb.open(cluster_file), open(path, "w"), threading.Lock()
numbers, began, stopping = itertools.count(), time.monotonic_ns(), threading.Event()


def now():
    return (time.monotonic_ns() - began) // 1000


def record(event):
    line = json.dumps(event) + "\n"
    with lock:
        out.write(line)


def complain(promise, text):
    record({"Complaint": [promise, text]})


def key(number):
    return PREFIX + b"k%06d" % number


def parse_key(data):
    return int(data[-6:]) if data[:-6] == PREFIX + b"k" else NOBODYS_KEY


def blob(seed, length):
    return struct.pack("<I", seed) + hashlib.shake_128(b"%d" % seed).digest(length - 4)


def parse_value(data):
    if len(data) == 8:
        return {"Counter": struct.unpack("<q", data)[0]}
    seed = int.from_bytes(data[:4], "little")
    is_intact = len(data) >= 16 and data == blob(seed, len(data))
    return {"Blob": [seed, len(data)]} if is_intact else "Garbled"


def draw_key():
    return random.randrange(KEYS if random.random() < 0.8 else 40)


def draw_query():
    begin = draw_key()
    if random.random() < 0.5:
        return {"Get": begin}
    end = min(KEYS, begin + random.randrange(1, random.choice([12, 12, 12, 150])))
    limit = random.choice([None, None, 1, 7])
    return {"Scan": {"begin": begin, "end": end, "limit": limit, "reverse": random.random() < 0.5}}


def draw_write(number, may_clear=True):
    if may_clear and random.random() < 0.1:
        return random.choice([{"Clear": number}, {"ClearRange": [number, min(KEYS, number + 5)]}])
    if number % 4 == 0:
        return {"Add": [number, random.randrange(1000)]}
    return {"Set": [number, {"Blob": [random.getrandbits(32), random.randrange(16, 1000)]}]}


def start_read(reader, query):
    """Sends the request, and returns a function that gives the rows."""
    if "Get" in query:
        future, called = reader.get(key(query["Get"])), threading.Semaphore(0)
        has_callback = random.random() < 0.5
        if has_callback:
            future.on_ready(lambda _: called.release())

        def finish():
            if has_callback and not called.acquire(timeout=70):
                complain("Progress", f"a future never called back, at {now()} µs")
            return [[query["Get"], parse_value(bytes(future))]] if future.present() else []

        return finish
    scan = query["Scan"]
    begin = key(scan["begin"])
    if scan["begin"] > 0 and random.random() < 0.5:
        begin = fdb.KeySelector.first_greater_than(key(scan["begin"] - 1))
    modes = fdb.StreamingMode
    mode = random.choice([modes.iterator, modes.small, modes.want_all])
    rows = reader.get_range(begin, key(scan["end"]), scan["limit"] or 0, scan["reverse"], mode)
    return lambda: [[parse_key(row.key), parse_value(row.value)] for row in rows]


def apply(tr, write):
    match write:
        case {"Set": [number, {"Blob": contents}]}:
            tr.set(key(number), blob(*contents))
        case {"Add": [number, delta]}:
            tr.add(key(number), struct.pack("<q", delta))
        case {"Clear": number}:
            tr.clear(key(number))
        case {"ClearRange": [begin, end]}:
            tr.clear_range(key(begin), key(end))


def check_own_writes(tr, read, writes):
    """A read that is repeated after the writes must give what it gave before, with those applied."""
    query, rows = read["query"], dict(read["rows"])
    scan = query.get("Scan") or {"begin": query["Get"], "end": query["Get"] + 1}
    if scan.get("limit"):
        return
    for write in writes:
        match write:
            case {"Set": [number, value]}:
                rows[number] = value
            case {"Add": [number, delta]}:
                rows[number] = {"Counter": rows.get(number, {"Counter": 0})["Counter"] + delta}
            case {"Clear": number}:
                rows.pop(number, None)
            case {"ClearRange": [begin, end]}:
                rows = {number: it for number, it in rows.items() if not begin <= number < end}
    covered = sorted((it for it in rows if scan["begin"] <= it < scan["end"]), reverse=bool(scan.get("reverse")))
    got = start_read(tr.snapshot if read["snapshot"] else tr, query)()
    if got != [[number, rows[number]] for number in covered]:
        complain("Snapshots", f"{read} became {got} after its own {writes}")


def run(tr, attempt, queries, writes):
    if queries:
        attempt["read_version"] = {"version": tr.get_read_version().wait(), "received": now()}
    started = []
    for query in queries:
        read = {"query": query, "snapshot": random.random() < 0.2, "asked": now()}
        started.append((read, start_read(tr.snapshot if read["snapshot"] else tr, query)))
        if random.random() < 0.2:
            unwanted = tr.snapshot.get(key(draw_key()))
            random.choice([unwanted.cancel, lambda: None])()
    random.shuffle(started)
    for read, finish in started:
        attempt["reads"].append(read | {"rows": finish()})
    if not writes:
        return "ReadOnly"
    for write in writes:
        apply(tr, write)
    for read in attempt["reads"][:2]:
        check_own_writes(tr, read, writes)
    receipt = RECEIPTS + struct.pack("<Q", attempt["id"][0])
    tr.set_versionstamped_key(receipt + bytes(10) + struct.pack("<I", len(receipt)), b"")
    stamp = tr.get_versionstamp()
    attempt.update(writes=writes, sent=now())
    tr.commit().wait()
    return {"Committed": struct.unpack(">QH", bytes(stamp.wait()))}


def transact(queries, writes, is_patient=False):
    """Retries through `on_error`. An impatient one may time out, or be cancelled by another thread."""
    tr, start = db.create_transaction(), now()
    tr.options.set_timeout(60_000 if is_patient else random.choice([3, 30, 1000, 10_000, 10_000]))
    if not is_patient and random.random() < 0.1:
        threading.Timer(random.random() ** 3 / 10, tr.cancel).start()
    while True:
        attempt = {"id": [next(numbers), 0], "began": start, "reads": [], "writes": []}
        try:
            outcome, error = run(tr, attempt, queries, writes), None
        except fdb.FDBError as failure:
            is_unknown = "sent" in attempt and failure.code in UNKNOWN
            outcome, error = "Unknown" if is_unknown else {"Refused": failure.code}, failure
        record({"Attempt": attempt | {"ended": now(), "outcome": outcome}})
        if not error:
            return True
        try:
            start = now()
            tr.on_error(error).wait()
        except fdb.FDBError:
            return False


def load():
    while not stopping.wait(random.random() / 25):
        queries = [draw_query() for _ in range(random.randrange(4))]
        near = [query.get("Get", query.get("Scan", {}).get("begin")) for query in queries]
        places = [random.choice(near + [draw_key()]) for _ in range(random.randrange(4))]
        transact(queries, [draw_write(number) for number in places])


def watch():
    """Watches one fresh key after another, and then writes it."""
    for number in itertools.count(KEYS):
        if stopping.wait(0.2):
            return
        watched, fired = db.get_and_watch(key(number))[1], threading.Event()
        times = []
        watched.on_ready(lambda _, times=times, fired=fired: (times.append(now()), fired.set()))
        time.sleep(random.random() / 5)
        is_written = transact([], [{"Set": [number, {"Blob": [1, 16]}]}], is_patient=True)
        try:
            end = (watched.wait(), {"Fired": times[0]})[1] if fired.wait(60 * is_written) else "Waiting"
        except fdb.FDBError as error:
            end = {"Failed": error.code}
        record({"Watch": {"key": number, "end": end}})


def audit():
    for begin in range(0, KEYS, 500):
        scan = {"Scan": {"begin": begin, "end": begin + 500, "limit": None, "reverse": False}}
        if not transact([scan], [], is_patient=True):
            return
    begin = RECEIPTS
    while rows := db.get_range(begin, PREFIX + b"s", limit=2000):
        for row in rows:
            number, stamp = struct.unpack("<Q", row.key[-18:-10])[0], struct.unpack(">QH", row.key[-10:])
            record({"Receipt": [[number, 0], stamp]})
        begin = rows[-1].key + b"\0"
    record("Audited")


threading.excepthook = lambda failure: complain("Progress", f"a client failed: {failure.exc_value!r}")
for first in range(0, KEYS, 500):
    transact([], [draw_write(number, False) for number in range(first, first + 500)], is_patient=True)
threads = [threading.Thread(target=target) for target in [load] * THREADS + [watch]]
for thread in threads:
    thread.start()
time.sleep(float(seconds))
stopping.set()
for thread in threads:
    thread.join()
audit()
out.close()
