"""Operators' commands, at awkward moments."""

import random
import shutil
import signal
import subprocess
from time import sleep

from rig import BIN, Rig

from .common import scenario


@scenario
def exclude(folder, rounds=5, trouble=("none", "dead", "frozen", "kill-controller", "power-cut")):
    """The moment that `exclude` returns, the machine is erased, and as many more as status allows (X1, O2)."""
    rig = Rig(folder, 8, spare=rounds, tuning="--shard-size 256KiB --copy-rate 1MiB")
    for number in range(rounds):
        m = random.choice(rig.holders(random.choice(["sequencer", "controller", "log", "distributor"])))
        kind, other = trouble[number % len(trouble)], random.choice([it for it in rig.nodes if it != m])
        with rig.window(f"exclude {m}, with {' '.join(rig.node(m)['roles'])}; trouble: {kind} {other}", gap={"G1": 10}):
            if kind == "dead":
                rig.kill(other)
            if kind == "frozen":
                rig.signal(other, signal.SIGSTOP)
            command = rig.background(f"exclude-{number}", f"{BIN}/ledgerline", "exclude", f"m{m}")
            sleep(random.random())
            victims = {"kill-controller": rig.holders("controller")[:1], "power-cut": list(rig.nodes)}.get(kind, [])
            rig.kill(*victims)
            rig.start(*victims)
            rig.demand(
                "X1",
                rig.wait("exclude", lambda: command.poll() is not None, 150) and command.returncode == 0,
                "exclude failed: " + open(f"{folder}/exclude-{number}.log").read()[-300:],
            )
            rig.destroy(m)
            # Its erasure must not count as a failure: two machines may still be lost, counting one that is away.
            more = random.sample([it for it in rig.nodes if it != other], 1) + [other]
            rig.say(f"exclude has returned: destroy {m}, and {more}")
            rig.destroy(*[it for it in more if it in rig.nodes])
            if kind == "dead":
                shutil.rmtree(f"{rig.disk(other)}/data")
            sleep(11)
        rig.start(*more, 8 + number)
        if not rig.settle():
            return rig
    result = rig.command("exclude", *[f"m{m}" for m in list(rig.nodes)[2:]], timeout=20)
    rig.demand("X1", result.returncode == 1, f"exclude left two machines: {result.stdout}")
    return rig


@scenario
def exclude_logs(folder, count=4, at_once=True, erase=True, power_cut=False):
    """The logs' machines are excluded and erased while a change feed is away under a hold (X1, F2)."""
    rig = Rig(folder, 9)
    version = rig.status()["version"]
    rig.command(
        "changes",
        "--prefix",
        "feed/",
        "--after",
        str(version),
        "--until",
        str(version + 1),
        "--hold",
        "mine",
        timeout=20,
    )
    rig.command("shell", "--exec", "set feed/a 1")

    def follow(when):
        result = rig.command(
            "changes",
            "--prefix",
            "feed/",
            "--after",
            str(version + 1),
            "--until",
            str(rig.status()["version"]),
            timeout=60,
        )
        rig.say(f"the feed, {when}: exit {result.returncode} {result.stderr.strip()}")
        rig.demand(
            "F2",
            result.returncode == 0 and "feed/a" in result.stdout,
            f"{when}, a feed under a hold failed: {result.stderr}",
        )

    logs = rig.holders("log")[:count]
    sleep(2)
    for group in [logs] * bool(logs) if at_once else [[m] for m in logs]:
        with rig.window(f"exclude {group}", gap={"G1": 10}):
            result = rig.command("exclude", *[f"m{m}" for m in group], timeout=40)
        rig.say(f"exit {result.returncode}: {result.stdout.splitlines()[-1:]}")
        follow("after exclude")
        if result.returncode == 0 and erase:
            rig.destroy(*group)
    if power_cut:
        rest = list(rig.nodes)
        rig.kill(*rest)
        rig.start(*rest)
    with rig.window("afterwards", gap={"X1": 10}, read_gap={"X1": 10}):
        sleep(11 if erase and count else 45)
    follow("in the end")
    return rig


@scenario
def exclude_backup(folder, count=4):
    """The logs' machines are excluded and erased while a backup's store is full. It must catch up with no gap (X1, B2)."""
    rig, store = Rig(folder, 9), f"{folder}/disks/store"
    subprocess.run(f"mkdir {store}; mount -t tmpfs -o size=400m tmpfs {store}", shell=True, check=True)
    backup = lambda: rig.command("backup", "status").stdout
    rig.command("backup", "start", "--to", f"file://{store}/backup")
    rig.wait("a snapshot", lambda: "It can restore versions" in backup(), 60)
    rig.leave_free("store", 0)
    sleep(5)
    logs = rig.holders("log")[:count]
    if logs:
        result = rig.command("exclude", *[f"m{m}" for m in logs], timeout=40)
        rig.say(f"exit {result.returncode}: {result.stdout.splitlines()[-1:]}")
        if result.returncode == 0:
            rig.destroy(*logs)
    worker = rig.holders("distributor")[0]  # The backup's worker is there, and may have the commits in memory.
    rig.kill(worker)
    rig.start(worker)
    sleep(5)
    rig.leave_free("store", None)
    rig.say("the store has room again")
    lag = lambda: (rig.status().get("backup") or {}).get("lag_seconds") or 999
    caught_up = rig.wait("the backup", lambda: (sleep(1), lag() < 10)[1], 90)
    rig.say(f"{rig.status().get('backup')}\n{backup()}{rig.command('status').stdout}")
    rig.demand("B2", caught_up, "the backup neither caught up nor began again")
    rig.demand("X1", "gap" not in backup().lower(), "the backup has a gap")
    return rig


@scenario
def counts(folder, machines=7, settings=((2, 2), (3, 3), (1, 3), (1, 1))):
    """`configure` gives the counts that were asked for, and a team keeps its four logs (X10, G15)."""
    rig = Rig(folder, machines)
    for proxies, resolvers in settings:
        with rig.window(f"configure --proxies {proxies} --resolvers {resolvers}", gap={"G11": 10}, no_errors="G11"):
            rig.say(
                rig.command("configure", "--proxies", str(proxies), "--resolvers", str(resolvers))
                .stdout.strip()
                .replace("\n", "; ")
            )
            sleep(8)
            status = rig.status()
            roles = {role: rig.holders(role, status) for role in ("sequencer", "proxy", "resolver", "log")}
            rig.say(f"{roles}, healthy: {status['healthy']}")
            rig.demand(
                "G15",
                len(roles["log"]) >= 4,
                f"{machines} healthy machines, {proxies} proxies and {resolvers} resolvers: the logs are {roles['log']}",
            )
    return rig


@scenario
def auto(folder, machines=12):
    """`configure` overrides each count, through a power cut too, and `auto` gives it back (X10)."""
    rig = Rig(folder, machines, clients=2)
    counted = lambda: {role: len(rig.holders(role)) for role in ("proxy", "resolver", "log")}
    usual = counted()
    for flag, role, count, nodes in (
        ("--proxies", "proxy", 3, 3),
        ("--resolvers", "resolver", 2, 2),
        ("--log-teams", "log", 2, 8),
    ):
        for value, expected in (count, nodes), ("auto", usual[role]):
            with rig.window(f"configure {flag} {value}", gap={"G11": 10}, no_errors="G11"):
                result = rig.command("configure", flag, str(value))
                rig.demand("X10", result.returncode == 0, result.stderr)
                rig.demand(
                    "X10",
                    rig.wait("the count", lambda: counted()[role] == expected, 30),
                    f"{flag} {value}: {counted()}",
                )
            rig.kill(*rig.machines)
            rig.start(*rig.machines)
            rig.settle()
            is_kept = rig.wait("the count", lambda: counted()[role] == expected, 30)
            rig.demand("X10", is_kept, f"{flag} {value}, after a power cut: {counted()}")
    return rig


@scenario
def moved_disk(folder):
    """Three coordinators die, and two for good. The third's folder, copied to another disk, brings all back (X5)."""
    rig = Rig(folder, 13, classes={m: "pipeline" if m > 7 else "storage" for m in range(13)}, clients=2)
    status = rig.status()
    busy = sum((rig.holders(role, status) for role in ("sequencer", "proxy", "resolver", "log")), [])
    saved, *gone = [m for m in rig.holders("coordinator", status) if m not in busy][:3]
    assert len(gone) == 2, "the pipeline is on the coordinators"
    rig.kill(saved)
    rig.destroy(*gone)
    with rig.window(f"coordinators {saved} and {gone} are dead", gap={"X5": 10}, unhealthy=True):
        sleep(12)
    shutil.copytree(f"{rig.disk(saved)}/data", f"{folder}/carried")
    rig.mount(saved, "16g")
    shutil.move(f"{folder}/carried", f"{rig.disk(saved)}/data")
    rig.start(saved)
    sleep(3)
    for m in gone:
        result = rig.command("declare-lost", "--yes", f"m{m}", f"--assume-gone=m{m}")
        rig.demand("X5", result.returncode == 0, f"declare-lost m{m}: {result.stdout}{result.stderr}")
    with rig.window("the two are declared lost", gap={"X5": 10}, read_gap={"X5": 10}):
        sleep(11)
    rig.start(*gone)
    rig.settle("X5")
    return rig
