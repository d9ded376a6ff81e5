"""Smaller promises, each tried once beside the load."""

import functools
import json
import os
import subprocess
import sys
from time import sleep

from rig import BIN, Rig, ip

from .common import owners_of, scenario

# Run as `python -c`, with a cluster file. It prints the error of each line that is given after that.
TRY = """
import fdb, sys
fdb.api_version(int(sys.argv[2]))
db = fdb.open(sys.argv[1])
for line in sys.argv[3:]:
    tr = db.create_transaction()
    tr.options.set_timeout(4000)
    try:
        exec(line)
        tr.commit().wait()
        print(0)
    except fdb.FDBError as error:
        print(error.code)
"""


def errors(rig, lines, holder="client", file=None, version=730):
    argv = [sys.executable, "-c", TRY, file or rig.file, str(version), *lines]
    result = subprocess.run(argv, env=rig.env_of(holder), capture_output=True, text=True, timeout=120)
    return [int(it) for it in result.stdout.split()], result.stderr


def check_limits(rig):
    cases = {
        "tr[b'k' * 10_000] = b'v' * 100_000": 0,
        "tr[b'k' * 10_001] = b''": 2102,
        "tr[b'k'] = b'v' * 100_001": 2103,
        r"tr[b'\xffk'] = b''": 2004,
        "[tr.set(b'%d' % n, b'v' * 100_000) for n in range(101)]": 2101,
    }
    got = errors(rig, cases)
    rig.demand("T13", got[0] == list(cases.values()), f"the limits gave {got}")
    got = errors(rig, [r"tr.set_versionstamped_value(b'k', bytes(10)); tr[b'\xff\xff/k'] = b''"], version=510)
    rig.demand("C5", got[0] == [2004], f"writing a special key at version 510 gave {got}")
    rig.demand("C5", not errors(rig, ["pass"], version=500)[0], "version 500 was taken")


def check_certificates(rig):
    system = "tr.options.set_access_system_keys(); "
    cases = [
        system + r"tr[b'\xff\x02/mine'] = b''",
        system + r"del tr[b'a':b'\xff\xff']",
        system + r"tr.add_write_conflict_range(b'a', b'\xff\xff'); tr[b'a'] = b''",
    ]
    got = errors(rig, cases)[0]
    rig.demand("A1", len(got) == len(cases) and all(got), f"a client's writes of system keys gave {got}")
    as_client = ["--certificate", f"{rig.folder}/certificates/client.pem"]
    refused = [["exclude", "m0"], ["configure", "--proxies", "2"], ["check"], ["declare-lost", "-y", "m0"]]
    refused += [["force-recover", "--yes"], ["backup", "start", "--to", "file:///run/b"]]
    for words in refused:
        result = rig.command(*words, *as_client, timeout=30)
        rig.demand("A1", result.returncode == 1, f"a client ran {words}: {result.stdout}")
    for words in ["status"], ["changes", "--until", str(rig.status()["version"] + 1_000_000)]:
        rig.demand("A5", rig.command(*words, *as_client).returncode == 0, f"a client could not run {words}")
    for holder in "operator", "client":
        argv = f"nsenter --net=/run/netns/m5 {BIN}/ledgerline node --machine m5 --address {ip(5)}:4500".split()
        node = rig.background(holder, *argv, "--data-dir", f"{rig.disk(5)}/{holder}", env=rig.env_of(holder))
        sleep(3)
        rig.demand("A1", not rig.node(5).get("up"), f"a node joined with {holder}.pem")
        node.kill()
        node.wait()


def check_feed(rig):
    after = rig.status()["version"]
    lines = [
        "del tr[b'fa':b'fz']",
        "tr.add(b'fm/n', b'1')",
        "tr.set_versionstamped_value(b'fm/v', bytes(14))",
        "tr[b'fn'] = b''",
    ]
    errors(rig, lines)
    sleep(1)
    result = rig.command("changes", "--prefix", "fm/", "--after", str(after), "--until", str(rig.status()["version"]))
    got = [it for it in map(json.loads, result.stdout.splitlines()) if "op" in it]
    is_right = [it["op"] for it in got] == ["clear_range", "add", "set"]
    is_right = is_right and (got[0]["key"], got[0]["end"], got[1]["operand"]) == ("fm/", "fm0", "1")
    rig.demand("F4", is_right and got[2]["value"] != r"\x00" * 10, f"the feed gave {got}")


def check_monitoring(rig):
    for m in rig.nodes:
        lines = rig.get(m, "metrics")[1].splitlines()
        helped = [line.split()[2] for line in lines if line.startswith("# HELP")]
        bare = {line.split()[0] for line in lines if not line.startswith(("#", *helped))}
        rig.demand("O9", helped and not bare, f"node {m} has no help for {bare}")
        rig.demand("O8", rig.get(m, "")[0] == 200, f"node {m} serves no console")
    status = rig.status()
    is_whole = {"available", "failures_survivable", "shards_moving", "cluster_version", "upgrading_to"} <= set(status)
    is_whole &= all({"address", "up", "roles", "release"} <= set(it) for it in status["nodes"])
    rig.demand("O10", is_whole, f"status has {list(status)}")


@scenario
def details(folder):
    """Limits, what each certificate may do, a feed's lines, metrics, and commands that must refuse (T13, A1, F4, X12)."""
    rig = Rig(folder, spare=1, clients=1, tls=True)
    with rig.window("no fault", gap={"G14": 10}, no_errors="T12"):
        for check in check_limits, check_certificates, check_feed, check_monitoring:
            check(rig)
        rig.demand("X12", rig.command("init").returncode == 1, "init founded the cluster again")
        with open(f"{folder}/fdb.cluster", "w") as file:
            file.write(f"name:id@{ip(5)}:4500\n")
        said = errors(rig, ["tr[b'k'].wait()"], file=file.name)[1]
        rig.demand("C6", "Ledgerline" in said, f"with a cluster file that leads nowhere, the library said {said!r}")
    return rig


@scenario
def broken_hold(folder):
    """A hold that is not moved is broken after `--hold-limit`. Its reader is then told, and gets no gap (F2, F3)."""
    rig = Rig(folder, clients=1, tuning="--hold-limit 45s")
    held = rig.status()["version"]
    feed = ["changes", "--prefix", "feed/", "--after", str(held)]
    rig.command(*feed, "--until", str(held), "--hold", "mine")
    rig.command("shell", "--exec", "set feed/a 1")
    sleep(36)
    result = rig.command(*feed, "--until", str(rig.status()["version"]))
    rig.demand("F2", "feed/a" in result.stdout, f"within its limit, the hold kept nothing: {result.stderr}")
    sleep(45)
    for words in [], ["--hold", "mine"]:
        result = rig.command(*feed, "--until", str(rig.status()["version"]), *words, timeout=30)
        rig.say(result.stderr)
        rig.demand("F3", result.returncode == 1, f"long after its limit, the feed exits with {result.returncode}")
    return rig


@scenario
def lost_shards(folder):
    """Three storage machines lose their disks. Other keys are served, and `force-recover` asks first (X11, X12, X13)."""
    rig = Rig(folder, 11, classes={m: "pipeline" if m < 5 else "storage" for m in range(11)}, clients=0)
    db, rows = rig.database(), {b"row/%04d" % n: os.urandom(10_000) for n in range(1500)}
    for key, value in rows.items():
        db[key] = value
    sleep(15)  # Shards are balanced six seconds after a load in key order. Their owners must be noted after that.
    rig.settle()
    rig.demand("X13", min(rig.holders("storage")) >= 5, "a node of the pipeline class holds shards")

    owners = functools.partial(owners_of, db)
    teams = {key: owners(key) for key in rows}
    map_team = owners(b"\xff/shards/")  # Nothing is promised if the shard map is lost too.
    others = {owners(it) for it in [b"\xfe", *(b"outside/k/%05d" % n for n in range(0, 2000, 10)), b"outside/r/"]}
    candidates = [it for it in teams.values() if it != map_team]
    victims = next((it for it in candidates if it not in others), candidates[0])
    rig.say(f"the shard map is on {sorted(map_team)}, and {sorted(victims)} lose their disks")
    rig.destroy(*victims)
    rig.start(*victims)
    sleep(10)
    rig.demand("X11", not rig.status()["available"], "status calls the cluster available")
    for key in [key for key, team in teams.items() if team != victims][::20]:
        rig.demand("X11", db[key] == rows[key], f"{key} is wrong")
        db[key] = rows[key] = b"new"
    result = rig.command("force-recover")
    rig.say(result.stdout + result.stderr)
    rig.demand("X12", result.returncode == 1 and not rig.status()["available"], "force-recover did not ask")
    rig.demand("X6", rig.command("force-recover", "--yes").returncode == 0, "force-recover failed")
    rig.settle("X6")
    wrong = [key for key, team in teams.items() if db[key] != (None if team == victims else rows[key])]
    rig.demand("X6", not wrong, f"{len(wrong)} keys are wrong after the write-off, such as {wrong[:3]}")
    rig.set_up_again(db)
    return rig
