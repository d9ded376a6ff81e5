"""Disks fill up, or give back other bytes than were written."""

import contextlib
import hashlib
import random
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import monotonic as now
from time import sleep

import xxhash

import model
from rig import Rig, sh

from .common import DAMAGE, scenario


@scenario
def disks(folder):
    """Disks run low, and then full (D1, D2, D3, O1)."""
    rig, reserve = Rig(folder, tuning="--shard-size 256KiB --disk-reserve 32MiB", disk="400m"), 32 << 20
    shell = lambda text: rig.command("shell", "--timeout", "4s", "--exec", text)
    for chosen in [rig.holders("log")[:1], rig.holders("log")[:2], rig.machines]:
        for size in 3 * reserve, reserve // 2, reserve // 8, 0:
            for m in chosen:
                rig.leave_free(m, size)
            is_last = size == 0 and chosen == rig.machines
            with rig.window(
                f"{chosen} have {size >> 20} MiB free", unhealthy=True, read_gap={} if is_last else {"D1": 5}
            ):
                sleep(5)
                sets, clears, status = shell("set canary 1"), shell("clear canary"), rig.command("status").stdout
                rig.say(
                    f"set: {sets.returncode} {sets.stderr.strip()}; clear: {clears.returncode}; {status.splitlines()[:1]}"
                )
                rig.demand("D1", "disk" in status.lower().replace("disk free", ""), f"status names no disk: {status}")
                if size > reserve:
                    rig.demand("D1", sets.returncode == 0, "a commit was refused above the reserve")
                if size == reserve // 2:
                    rig.demand("D2", clears.returncode == 0, f"a clear was refused: {clears.stderr}")
                    rig.demand(
                        "D1", sets.returncode != 0 or chosen != rig.machines, "a commit was taken below the reserve"
                    )
        for m in chosen:
            rig.leave_free(m, None)
        with rig.window("there is space again", gap={"D3": 30}):
            rig.wait("a commit", rig.commits, 40)
            sleep(2)
        rig.settle("D3")
    return rig


@scenario
def loaded(folder, ways=("clear", "free", "add"), value=8000, apart=True, writers=8):
    """A load fills the disks until it is refused, once for each way out that the guide gives (D1, D2)."""
    count, size = (8, 320 << 20) if apart else (5, 450 << 20)
    classes = {m: "pipeline" if m < 5 else "storage" for m in range(count + 3)} if apart else {}
    rig = Rig(folder, count, 3, "--shard-size 8MiB --disk-reserve 64MiB", str(size), classes, 1, "1024MiB")
    for m in range(5 if apart else 0):
        sh(f"mount -o remount,size=1g {rig.disk(m)}")
    small = rig.machines[5:] if apart else list(rig.machines)
    for m in small:
        rig.leave_free(m, size - (64 << 20))
    db, acknowledged, in_doubt = rig.database(), set(), set()
    import fdb

    value_of = lambda key: hashlib.shake_128(key).digest(value)
    free = lambda: f"MiB free: {[shutil.disk_usage(rig.disk(m)).free >> 20 for m in rig.machines]}"

    def write():
        """Half a megabyte, with keys from all over, so that a clear empties no file."""
        keys, tr = {b"row/%016x" % random.getrandbits(64) for _ in range(500_000 // value)}, db.create_transaction()
        tr.options.set_timeout(3000)
        for key in keys:
            tr[key] = value_of(key)
        try:
            tr.commit().wait()
        except fdb.FDBError:
            in_doubt.update(keys)
            sleep(0.2)
            return False
        acknowledged.update(keys)
        return True

    def read_back():
        missing, begin = set(acknowledged), b"row/"
        while rows := db.get_range(begin, b"row0", limit=4_000_000 // value, streaming_mode=fdb.StreamingMode.want_all):
            keys, begin = {row.key for row in rows}, rows[-1].key + b"\0"
            is_right = keys - acknowledged <= in_doubt and all(row.value == value_of(row.key) for row in rows)
            rig.demand("P2", is_right, f"wrong or cleared rows before {begin}")
            missing -= keys
        rig.demand("P1", not missing, f"{len(missing)} acknowledged rows are missing")
        rig.say(f"read back {len(acknowledged)} rows; {free()}")

    def load():
        last = now()
        while now() < last + 20:
            last = now() if write() else last

    for way in ways:
        with ThreadPoolExecutor(writers) as pool:
            for it in [pool.submit(load) for _ in range(writers)]:
                it.result()
        status = rig.command("status").stdout
        rig.say(f"the load is refused; {free()}; {status.splitlines()[:1]}")
        rig.demand("D1", "disk" in status.lower().replace("disk free", ""), f"status names no disk: {status}")
        read_back()
        if way == "clear":
            result = rig.command("shell", "--timeout", "10s", "--exec", "clearrange row/ row/4")
            if not rig.demand("D2", result.returncode == 0, f"a clear was refused: {result.stderr}"):
                break
            for keys in acknowledged, in_doubt:
                keys -= {key for key in keys if key < b"row/4"}
        elif way == "free":
            for m in small:
                rig.leave_free(m, None)
        else:
            rig.machines += range(count, count + 3)
            rig.start(*rig.machines[count:])
        began, before = now(), len(acknowledged)
        is_back = rig.wait("commits", lambda: write() and (len(acknowledged) - before) * value > 10 << 20, 120)
        rig.say(f"{way}: 10 MiB more took {now() - began:.0f} s; {free()}")
        if not rig.demand("D1", is_back, f"{way} did not help:\n{rig.command('status').stdout}"):
            break
        read_back()
    # So that the rows come from the disks.
    rig.kill(*rig.machines)
    rig.start(*rig.machines)
    read_back()
    for m in rig.machines:
        sh(f"mount -o remount,size=2g {rig.disk(m)}")
    rig.settle("D1")
    return rig


@scenario
def unwritten(folder, restart=False):
    """Something else fills one storage disk, which then has no room for new rows. Older ones are cleared (D15)."""
    classes = {m: "pipeline" if m < 5 else "storage" for m in range(8)}
    rig = Rig(folder, 8, 0, "--shard-size 8MiB --disk-reserve 64MiB --replace-after 10min", "1g", classes, 1, "1024MiB")
    db, value_of = rig.database(), lambda key: hashlib.shake_128(key).digest(8000)
    import fdb

    disk_error = lambda: rig.node(7).get("disk_error")

    def write(prefix, count):
        keys = [b"%s/%05d" % (prefix, n) for n in range(count)]
        for first in range(0, count, 100):
            tr = db.create_transaction()
            while True:
                try:
                    for key in keys[first : first + 100]:
                        tr[key] = value_of(key)
                    tr.commit().wait()
                    break
                except fdb.FDBError as error:
                    tr.on_error(error).wait()
        return keys

    write(b"old", 12_000)
    sleep(20)
    rig.leave_free(7, 8 << 20)
    keys = write(b"new", 4000)
    assert rig.wait("a full disk", disk_error, 60)
    sleep(10)
    del db[b"old/":b"old0"]
    began = now()
    for _ in range(8 if restart else 0):
        sleep(random.uniform(1, 3))
        if now() > began + 8:
            rig.kill(7)
            rig.start(7)
    version = rig.status()["version"]
    is_durable = lambda: (rig.node(7).get("storage") or {}).get("durable_version", 0) > version
    rig.demand("D15", rig.wait("the engine", is_durable, 60), f"the clear did not help: {disk_error()}")
    rig.say(f"{now() - began:.0f} s after the clear, {shutil.disk_usage(rig.disk(7)).free >> 20} MiB are free")
    rig.leave_free(7, None)
    rig.kill(5, 6, 7)
    rig.start(7)
    rig.demand("P2", not list(db[b"old/":b"old0"]), "cleared rows are back")
    rig.demand("P1", all(db[key] == value_of(key) for key in keys), "acknowledged rows are missing")
    rig.start(5, 6)
    rig.settle("D1")
    return rig


def damage_row(store, kind, key, value):
    """Damages one stored row, or the file that has it. engine/src/values/mod.rs gives the layout."""
    if kind == "index":
        path = store / "CHECKPOINT"
        offset = path.stat().st_size // 3
    else:
        path, offset = next((it, at) for it in store.rglob("*.values") if (at := it.read_bytes().find(value)) >= 0)
    if kind == "missing":
        return path.unlink()
    with open(path, "r+b") as file:
        if kind == "cut":
            return file.truncate(offset + 1)
        file.seek(offset)
        changed = bytes([file.read(1)[0] ^ 1])
        if kind == "forged":
            changed += value[1:]
            seed = xxhash.xxh3_64_intdigest(key) ^ int(path.stem) << 32 ^ offset
            changed += xxhash.xxh3_64_intdigest(changed, seed).to_bytes(8, "little")[:4]
        file.seek(offset)
        file.write(changed)


def write_row_in_a_run(rig: Rig) -> tuple[bytes, bytes]:
    """Writes a value so small that the index holds it, and then more than a journal of others, so that it is flushed."""
    db, key, value = rig.database(), b"cold/small", random.randbytes(200)
    db[key] = value
    import fdb

    @fdb.transactional
    def fill(tr: fdb.Transaction, first: int) -> None:
        for n in range(first, first + 200):
            tr[b"filling/%06d" % n] = hashlib.shake_128(b"%d" % n).digest(200)

    for first in range(0, 200_000, 200):
        fill(db, first)
    return key, value


@scenario
def damage(folder, kinds=("forged", "flipped", "cached", "index", "cut", "missing", "run")):
    """One replica's files are damaged. `check` must find that, so that it can then be the only copy (O6, D4)."""
    rig = Rig(folder, 7, classes={m: "storage" if m < 3 else "pipeline" for m in range(7)}, clients=1, tuning="")
    db, rows = rig.database(), {b"cold/%04d" % n: model.blob(-n, 3000) for n in range(1000)}
    for key, value in rows.items():
        db[key] = value
    for kind in kinds:
        m, (key, value), version = random.randrange(3), random.choice(list(rows.items())), rig.status()["version"]
        if kind == "run":
            key, value = write_row_in_a_run(rig)
            rows[key], version = value, rig.status()["version"]
        assert rig.wait(
            "the engine", lambda: (rig.node(m).get("storage") or {}).get("durable_version", 0) > version, 90
        )
        store = Path(rig.disk(m), "data/storage/live")
        born = store.stat().st_ino
        if kind == "cached":  # The node runs on, and may have the row in memory.
            for _ in range(30):
                db[key]
            damage_row(store, kind, key, value)
        else:
            rig.kill(m)
            damage_row(store, kind, key, value)
            rig.start(m)
            rig.settle("D4")
        result = rig.command("check")
        rig.say(f"{kind} on {m}: check exits with {result.returncode}: {result.stdout}{result.stderr}")
        if kind == "forged":  # No checksum fails, so only the comparison can find it.
            rig.demand(
                "O6", result.returncode == 1 and "Replicas differ" in result.stdout, "check missed a wrong value"
            )
            rig.destroy(m)
            rig.start(m)
        is_rebuilt = rig.wait("a fresh store", lambda: store.exists() and store.stat().st_ino != born, 10)
        rig.demand("O6", is_rebuilt or result.returncode == 1, f"{kind}: check passed, and the damage is still there")
        sleep(3)
        rig.settle("D4")
        others = [it for it in range(3) if it != m]
        rig.kill(*others)
        found = {row.key: row.value for row in db.get_range(b"cold/", b"cold0")} if is_rebuilt else rows
        rig.demand("D4", found == rows, f"{kind}: the repaired replica gave wrong rows")
        rig.start(*others)
        rig.settle("D4")
    return rig


@scenario
def rot(folder, rounds=8, machines=5, configure=""):
    """Any files of two machines are damaged, removed or put back in time, perhaps in a power cut (P6, D4, G4)."""
    rig = Rig(folder, machines, clients=2)
    rig.command("configure", *configure.split())

    def files(m):
        found = {}
        for path in sorted(Path(rig.disk(m), "data").rglob("*")):
            with contextlib.suppress(OSError):
                if data := path.read_bytes():
                    found[path] = data
        return found

    def spoil(m, earlier):
        present, kind_of = files(m), lambda path: path.suffix[1:].strip("01") or path.name[:3]
        for kind in random.sample(sorted(set(map(kind_of, present))), random.randint(1, 2)):
            path = random.choice([it for it in present if kind_of(it) == kind])
            damage = random.choice([it for it in DAMAGE if it != "another's"] + ["flipped", "older", "older"])
            if damage == "flipped":  # A log's file ends in zeros that are never read.
                written = present[path].rstrip(b"\0") or b"\0"
                changed = DAMAGE[damage](written, None) + present[path][len(written) :]
            else:
                changed = earlier.get(path) if damage == "older" else DAMAGE[damage](present[path], None)
            path.unlink() if changed is None else path.write_bytes(changed)
            rig.say(f"machine {m}: {path.name}, {damage}")

    for _ in range(rounds):
        victims = random.sample(rig.machines, 2)
        earlier = {m: files(m) for m in victims}
        sleep(random.choice([3, 12, 20]))
        stopped = random.choice([victims, rig.machines])
        rig.kill(*stopped)
        for m in victims:
            spoil(m, earlier[m])
        rig.start(*stopped)
        with rig.window(f"{stopped} start again", gap={"G4": 15}):
            sleep(3)
            for m in victims:
                if rig.nodes[m].poll() is not None:  # It may refuse its folder, but only with an error.
                    rig.say(f"machine {m} stops: {open(f'{folder}/node-{m}.log').readlines()[-1]}")
                    rig.demand("crash", rig.nodes.pop(m).returncode == 1, f"node {m} crashed")
                    shutil.rmtree(f"{rig.disk(m)}/data")
                    rig.start(m)
            if not rig.settle("D4", 60):
                return rig
        result = rig.command("check")
        rig.demand("D4", "Replicas differ" not in result.stdout, f"damage was served: {result.stdout}")
        rig.settle("D4")
        rig.destroy(*victims)  # Damage that nothing has read must not add up to a third bad machine.
        rig.start(*victims)
        sleep(2)
        rig.settle()
    return rig
