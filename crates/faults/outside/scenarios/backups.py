"""Backups are restored into a second cluster, and compared with the replay."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import sys
import threading
from pathlib import Path
from time import monotonic as now
from time import sleep

import model
from rig import BIN, HERE, Rig, sh

from .common import DAMAGE, SHARD_MAP, owners_of, scenario


class Target:
    """A second cluster, on loopback, to restore into."""

    def __init__(self, rig):
        self.rig, place = rig, rig.disk("target")
        self.file = f"{place}/ledgerline.cluster"
        rig.mount("target", "4g")
        rig.background("target", f"{BIN}/ledgerline", "dev", "--dir", place, "--nodes", "3", "--memory", "256MiB")
        assert rig.wait("the second cluster", lambda: os.path.exists(self.file), 90)
        self.db = rig.database(self.file)

    def restore(self, url, *words, build=BIN):
        words = ["--cluster", self.file, "--overwrite", "--from", url, *map(str, words)]
        return self.rig.command("restore", *words, build=build)

    def rows(self, prefix=b""):
        rows, begin = {}, prefix
        while page := self.db.get_range(begin, prefix + b"\xff", limit=2000):
            rows.update((row.key, row.value) for row in page)
            begin = page[-1].key + b"\0"
        return rows

    def record(self, version):
        """Has the checker compare what is here with the replay at `version`."""
        rows = {model.number_of(key): model.digest(value) for key, value in self.rows(model.PREFIX + b"k/").items()}
        self.rig.record("restored", version=version, rows=rows, receipts=len(self.rows(model.RECEIPTS)))


def read_version(db):
    tr = db.create_transaction()
    return tr.get_read_version().wait()


def restorable(rig):
    return json.loads(rig.command("backup", "status", "--json").stdout or "{}").get("restorable_to", 0)


def start_backup(rig, every, build=BIN):
    rig.mount("store", "1g")
    place = f"{rig.disk('store')}/backup"
    result = rig.command("backup", "start", "--to", f"file://{place}", "--snapshot-every", every, build=build)
    assert result.returncode == 0, result.stderr
    assert rig.wait("a snapshot", lambda: restorable(rig), 90)
    return place


@scenario
def damaged_backup(folder, seconds=25, each=2):
    """Objects of a backup are damaged in turn. `verify` names each, and `restore` is exact or writes nothing (B3)."""
    rig = Rig(folder, clients=2)
    place, target = start_backup(rig, "10s"), Target(rig)
    sleep(seconds)
    rig.demand("B5", rig.command("backup", "stop").returncode == 0, "backup stop failed")
    url, newest = f"file://{place}", restorable(rig)
    rig.demand("B1", target.restore(url).returncode == 0, "the intact backup could not be restored")
    target.record(newest)
    whole, untouched = target.rows(), {b"untouched": b""}
    kinds = {}
    for path in sorted(it for it in Path(place).rglob("*") if it.is_file()):
        kinds.setdefault(path.relative_to(place).parts[0], []).append(path)
    rig.say({kind: len(paths) for kind, paths in kinds.items()})
    for paths in kinds.values():
        for path in [paths[-1], *random.sample(paths[:-1], min(each, len(paths)) - 1)]:
            name, data = str(path.relative_to(place)), path.read_bytes()
            siblings = [it for it in map(Path.read_bytes, paths) if it != data]
            for damage, change in DAMAGE.items():
                changed = change(data, random.choice(siblings or [b"?"]))
                path.unlink() if changed is None else path.write_bytes(changed)
                del target.db[b"":b"\xff"]
                target.db[b"untouched"] = b""
                verified, restored = rig.command("backup", "verify", "--from", url), target.restore(url)
                said, rows = verified.stdout + verified.stderr, target.rows()
                rig.say(
                    f"{name}, {damage}: verify exits with {verified.returncode}, restore with {restored.returncode}"
                )
                # A missing object can be named only by its folder, if nothing else lists it.
                is_named = name in said or (changed is None and f"{path.parent.name}/ is empty" in said)
                rig.demand("B3", verified.returncode == 1 and is_named, f"{name}, {damage}: verify said {said[-400:]}")
                expected = whole if restored.returncode == 0 else untouched
                rig.demand(
                    "B3",
                    rows == expected,
                    f"{name}, {damage}: restore left {len(rows)} rows, of {len(whole)}: {restored.stderr}",
                )
                path.write_bytes(data)
    return rig


@scenario
def restore_beside(folder, rounds=4):
    """A backup runs while machines die. A prefix of it is restored beside a writer, whose keys must stay (B1, B4)."""
    rig = Rig(folder)
    place, target = start_backup(rig, "10s"), Target(rig)
    first, written, over = restorable(rig), {}, threading.Event()

    def write():
        while not over.wait(0.005):
            # Just outside the prefix, on both sides.
            key = random.choice([model.PREFIX[:-1] + b".\xff", model.PREFIX[:-1] + b"0"]) + b"%d" % len(written)
            target.db[key] = written[key] = b"mine"

    writer = threading.Thread(target=write)
    writer.start()
    for _ in range(rounds):
        victims = {rig.holders("distributor")[0], random.choice(rig.holders("log"))}
        random.choice([rig.kill, rig.destroy])(*victims)
        with rig.window(f"{victims} are dead", gap={"G1": 10}):
            sleep(6)
        rig.start(*victims)
        rig.settle()
        for version in restorable(rig), random.randint(first, restorable(rig)):
            result = target.restore(f"file://{place}", "--prefix", model.PREFIX.decode(), "--version", version)
            if rig.demand("B1", result.returncode == 0, f"version {version} could not be restored: {result.stderr}"):
                target.record(version)
    over.set()
    writer.join()
    others = {key: value for key, value in target.rows().items() if not key.startswith(model.PREFIX)}
    rig.demand("B4", others == written, f"{len(others)} keys are left of the {len(written)} outside the prefix")
    return rig


@scenario
def dropped_history(folder, away=20):
    """`force-recover` drops commits that a backup and a feed have seen. Neither may mix the two histories (X6, B1, F1)."""
    rig = Rig(folder, clients=0, tuning="")
    place, target, commits = start_backup(rig, "24h"), Target(rig), {b"old": {}, b"new": {}}

    def write(db, history, seconds):
        end = now() + seconds
        while now() < end:
            tr, key = db.create_transaction(), b"h/%s/%06d" % (history, len(commits[history]))
            with contextlib.suppress(sys.modules["fdb"].FDBError):
                tr[key] = b""
                tr.commit().wait()
                commits[history][key] = tr.get_committed_version()
            sleep(0.02)

    db = rig.database()
    write(db, b"old", 14)
    # Two teams of three among five machines have one in common.
    owner = min(owners_of(db, b"h/") & owners_of(db, SHARD_MAP))
    spared = [owner, next(m for m in rig.holders("log") if m != owner)]
    rig.kill(*spared)
    sleep(2)
    write(db, b"old", away)
    rig.destroy(*rig.nodes)
    rig.start(*rig.machines)
    sleep(3)
    result = rig.command("force-recover", "--yes")
    rig.say(result.stdout + result.stderr)
    rig.demand("X6", result.returncode == 0, "force-recover failed")
    rig.settle("X6")
    db = rig.database(shutil.copy(rig.file, f"{folder}/again.cluster"))
    kept = {row.key for row in db.get_range(b"h/", b"h0")}
    rig.set_up_again(db)
    old, new = commits[b"old"], commits[b"new"]

    def until(history, version):
        return {key for key, at in history.items() if at <= version}

    for seconds in 3, away + 12:
        write(db, b"new", seconds)
        live, newest = {key: at for key, at in (old | new).items() if key in kept or key in new}, max(new.values())
        samples = [sorted(it.values())[len(it) * n // 7 - 1] for it in (old, new) for n in range(1, 8)]
        for version in [it for it in samples if it <= newest]:
            result = rig.command(
                "changes", "--prefix", "h/", "--after", str(version), "--until", str(newest), timeout=30
            )
            given = {json.loads(line).get("key", "").encode() for line in result.stdout.splitlines()} - {b""}
            # A reader that has seen a dropped commit must be told. Any other may be, or must get all that followed.
            is_stale = version in old.values() and not until(old, version) <= kept
            is_right = result.returncode == 0 and not is_stale and given == set(live) - until(live, version)
            rig.say(f"a feed from {version} exits with {result.returncode}: {result.stderr.strip()}")
            rig.demand("F1", result.returncode == 1 or is_right, f"a feed from {version} gave {len(given)} keys")
    rig.say(
        f"{len(kept)} of {len(old)} commits were kept. Versions went from {max(old.values())} to {min(new.values())}"
    )
    has_caught_up = rig.wait("the backup", lambda: restorable(rig) >= newest, 60)
    rig.demand("B1", has_caught_up, "the backup did not go on")
    rig.say(rig.command("backup", "status").stdout)
    for version in samples:
        result, rows = (
            target.restore(f"file://{place}", "--prefix", "h/", "--version", version),
            set(target.rows(b"h/")),
        )
        is_exact = rows == until(live, version) or (version <= max(old.values()) and rows == until(old, version))
        rig.say(f"a restore of {version} exits with {result.returncode}: {result.stderr.strip()[-200:]}")
        is_refused = result.returncode == 1 and version != newest
        rig.demand(
            "B1", is_refused or (result.returncode == 0 and is_exact), f"version {version} was not restored exactly"
        )
    return rig


def listed(rig, url):
    """The ranges of versions that `verify` calls restorable."""
    result = rig.command("backup", "verify", "--from", url)
    rig.say(result.stdout)
    rig.demand("B3", result.returncode == 0, f"verify failed: {result.stderr}")
    lines = [re.findall(r"\b\d{7,}\b", line) for line in result.stdout.splitlines()]
    return [(int(it[0]), int(it[1])) for it in lines if len(it) == 2]


@scenario
def backup_turns(folder, seconds=150):
    """A backup is stopped, started, moved and expired while its worker fails. Whatever is restored is exact (B1, B5, B7)."""
    rig = Rig(folder, clients=2)
    urls, target = [f"file://{start_backup(rig, '15s')}"], Target(rig)
    first, end = rig.status()["version"], now() + seconds

    def backup(*words):
        result = rig.command("backup", *map(str, words))
        rig.say(f"backup {words}: exit {result.returncode} {result.stderr.strip()}")

    while now() < end:
        step = random.choice(["restart", "restart", "move", "expire", "kill", "freeze", "power-cut", "full"])
        worker = rig.holders("distributor")[0]
        rig.say(step)
        if step in ("restart", "move"):
            backup("stop")
            sleep(random.choice([0, 3, 40] if step == "restart" else [0]))
            urls = [f"file://{rig.disk('store')}/{len(urls)}"] * (step == "move") + urls
            backup(
                "start", "--to", urls[0], "--snapshot-every", "15s", "--snapshot-rate", random.choice(["1MB", "30MB"])
            )
        elif step == "expire":
            backup("expire", "-y", "--from", random.choice(urls), "--before", random.randint(first, rig.status()["version"]))
        elif step == "freeze":
            rig.signal(worker, signal.SIGSTOP)
            sleep(6)
            rig.signal(worker, signal.SIGCONT)
        elif step == "full":
            rig.leave_free("store", 0)
            sleep(5)
            rig.leave_free("store", None)
        else:
            victims = [worker] if step == "kill" else rig.machines
            rig.kill(*victims)
            rig.start(*victims)
        rig.wait("a distributor", lambda: rig.holders("distributor"), 60)
        sleep(random.choice([0, 1, 6]))
    rig.settle()
    last = rig.status()["version"]
    rig.demand(
        "B1", rig.wait("the backup", lambda: restorable(rig) >= last, 90), "the backup did not reach the present"
    )
    for url in urls:
        ranges = listed(rig, url)
        edges = [version + step for it in ranges for version in it for step in (-1, 0, 1)]
        for version in edges + [random.randint(first, last) for _ in range(8)]:
            result = target.restore(url, "--version", version)
            if result.returncode == 0:
                target.record(version)
            is_listed = any(low <= version <= high for low, high in ranges)
            rig.demand("B1", result.returncode == 0 or not is_listed, f"{version} is listed, but: {result.stderr}")
    return rig


@scenario
def restore_twice(folder, rounds=6):
    """A restore freezes, another is run to its end, and the first wakes. It must change nothing then (B4, B8)."""
    rig = Rig(folder, clients=2, tuning="")
    db = rig.database()
    for n in range(600):
        db[b"filling/%04d" % n] = model.blob(n, 100_000)
    url, target = f"file://{start_backup(rig, '24h')}", Target(rig)
    sleep(10)
    versions = [restorable(rig), (sleep(5), restorable(rig))[1]]
    began = now()
    target.restore(url, "--version", versions[0])
    length = now() - began
    for _ in range(rounds):
        argv = [f"{BIN}/ledgerline", "restore", "--cluster", target.file, "--overwrite", "--from", url, "--version"]
        frozen, version = rig.background("frozen", *argv, str(versions[0])), random.choice(versions)
        sleep(random.uniform(0.2, 0.9) * length)
        frozen.send_signal(signal.SIGSTOP)
        result = target.restore(url, "--version", version)
        if result.returncode == 0:
            target.record(version)
            del target.db[b"filling/":b"filling0"]
            before = target.rows()
        frozen.send_signal(signal.SIGCONT)
        rig.demand("B4", rig.wait("the first restore", lambda: frozen.poll() is not None, 60), "it hangs")
        said = open(f"{folder}/frozen.log").read()[-200:]
        rig.say(
            f"the second exits with {result.returncode} {result.stderr[-200:]}; the first with {frozen.poll()}: {said}"
        )
        if result.returncode != 0:  # The nodes went on with the first, without its command.
            rig.demand("B14", frozen.returncode == 0, "the second restore failed, and so did the first")
            rig.demand("B8", len(target.rows(b"filling/")) == 600, "the first restore is not whole")
            target.record(versions[0])
            del target.db[b"filling/":b"filling0"]
        elif target.rows() != before:
            # It may have been frozen before it began, and is then simply a later restore.
            is_whole = frozen.returncode == 0 and len(target.rows(b"filling/")) == 600
            if rig.demand("B8", is_whole, "the first restore woke, and wrote a part over the second"):
                target.record(versions[0])
    return rig


@scenario
def leaps(folder, rounds=8):
    """Imports raise the versions of a cluster under load, with a backup and a hold, as machines die (C4, B1, F2)."""
    library = f"{folder}/leap.so"
    sh(f"cc -shared -fPIC {HERE}/leap.c -Wl,--no-as-needed -L{BIN} -lfdb_c -o {library}")
    rig = Rig(folder, clients=2)
    url, other = f"file://{start_backup(rig, '20s')}", Target(rig)
    other.db[b"legacy/key"] = b"value"
    held, versions = rig.status()["version"], []
    feed = ["changes", "--prefix", "legacy/", "--after", str(held)]
    rig.command(*feed, "--until", str(held), "--hold", "mine")
    for _ in range(rounds):
        floor = rig.status()["version"] + random.choice([3_000_000, 1 << 32, 1 << 45])
        rig.env["LEAP"] = str(floor - read_version(other.db))
        victims = random.choice([[], rig.holders("sequencer"), rig.holders("distributor"), rig.machines])
        with rig.window(f"a leap to {floor}, and {victims} restart", gap={"G1": 10}, read_gap={"G1": 10}):
            words = ["--from", other.file, "--client-lib", library, "--prefix", "legacy/", "--overwrite"]
            result = rig.command("import", *words)
            rig.demand("C4", result.returncode == 0, f"import failed: {result.stderr}")
            rig.kill(*victims)
            rig.start(*victims)
            version = read_version(rig.database())
            rig.demand("C4", version > floor, f"the version is {version}")
            versions += [floor - 1_000_000, version]
            sleep(random.choice([1, 6, 12]))
        rig.wait("status", lambda: rig.status().get("available") and rig.holders("distributor"), 30)
    result = rig.command(*feed, "--until", str(versions[-1]), timeout=60)
    rig.demand(
        "F2", result.stdout.count('"set"') == rounds, f"the held feed gave {result.stdout[-200:]}{result.stderr}"
    )
    rig.wait("the backup", lambda: restorable(rig) >= versions[-1], 60)
    for version in versions:
        result = other.restore(url, "--prefix", model.PREFIX.decode(), "--version", version)
        if rig.demand("B1", result.returncode == 0, f"version {version} could not be restored: {result.stderr}"):
            other.record(version)
    return rig
