"""A cluster of an earlier build is upgraded to this one."""

import glob
import os
import random
from time import sleep

from rig import BIN, Rig

from .backups import Target, restorable, start_backup
from .common import needs_another_release, scenario


@scenario
@needs_another_release
def upgrade(folder, old, machines=6):
    """From the build in `old="'FOLDER'"`, back, and forth, with clients of both, a backup and a hold (U1 to U4)."""
    old = os.path.abspath(old)
    rig = Rig(folder, machines, clients=1, build=old)
    rig.clients.append(rig.recorder("load", 2, build=old))
    url, target = f"file://{start_backup(rig, '15s', old)}", Target(rig)
    cluster_version = rig.status()["cluster_version"]
    held, versions = rig.status()["version"], [restorable(rig)]
    feed = ["changes", "--prefix", "feed/", "--after", str(held)]
    rig.command(*feed, "--until", str(held), "--hold", "mine", build=old, timeout=20)
    rig.command("shell", "--exec", "set feed/a 1")

    def restore(version, build):
        result = target.restore(url, "--version", version, build=build)
        if rig.demand("U1", result.returncode == 0, f"{build} could not restore {version}: {result.stderr}"):
            target.record(version)

    def roll(build, chosen):
        for m in chosen:
            with rig.window(f"machine {m} goes to {build}", no_errors="U1", gap={"U1": 10}):
                node = rig.nodes.pop(m)
                node.terminate()
                rig.demand("U1", node.wait(30) == 0, f"node {m} exited with {node.poll()}")
                rig.builds[m] = build
                rig.start(m)
                rig.wait("the node", lambda: rig.get(m, "ready")[0] == 200, 60)
                rig.settle("U1")
            rig.demand("U3", rig.command("status", build=old).returncode == 0, "the old command line failed")
        versions.append(restorable(rig))

    def cut_power():
        rig.kill(*rig.machines)
        rig.start(*rig.machines)
        rig.settle("G4")

    roll(BIN, random.sample(rig.machines, machines))
    cut_power()
    sleep(20)  # The new build stores all that it will, and takes a snapshot.
    roll(old, random.sample(rig.machines, machines))
    rig.command("upgrade", "finalize")  # With only old nodes, there is nothing to finalize.
    rig.demand("U2", rig.status()["cluster_version"] == cluster_version, "old nodes were finalized")
    *most, last = random.sample(rig.machines, machines)
    roll(BIN, most)
    cut_power()
    rig.demand("U2", rig.command("upgrade", "finalize").returncode == 1, "an old node was finalized")
    roll(BIN, [last])
    with rig.window("finalize", no_errors="U1", gap={"U1": 10}):
        result = rig.command("upgrade", "finalize")
        rig.demand("U2", result.returncode == 0, f"finalize failed: {result.stderr}")
        sleep(20)
    rig.kill(last)
    rig.builds[last] = old
    rig.start(last)
    rig.demand("U2", rig.nodes.pop(last).wait(30) == 1, "an old node did not exit with an error")
    rig.builds[last] = BIN
    rig.start(last)
    cut_power()
    sleep(5)
    for build in old, BIN:
        result = rig.command(*feed, "--until", str(rig.status()["version"]), build=build, timeout=60)
        rig.demand("F2", result.returncode == 0 and "feed/a" in result.stdout, f"the held feed failed: {result.stderr}")
        for words in ["status"], ["check"], ["backup", "status"], ["backup", "verify"]:
            result = rig.command(*words, build=build)
            rig.demand("U3", result.returncode == 0, f"{words} of {build} failed: {result.stderr}")
        restore(restorable(rig), build)
    for version in versions:
        restore(version, BIN)
    rig.demand("B1", not (rig.status().get("backup") or {}).get("gaps"), "the backup has a gap")
    return rig


@scenario
def old_logs(folder, old=BIN):
    """The logs of a held commit run the build in `old="'FOLDER'"`. Three come back empty, damaged and empty (O12, D12)."""
    old, others = os.path.abspath(old), range(5, 11)
    classes = dict.fromkeys(range(5), "storage") | dict.fromkeys(others, "pipeline")
    rig = Rig(folder, spare=len(others), classes=classes, clients=1, build=old)
    for m in rig.machines:
        rig.kill(m)
        rig.builds[m] = BIN
        rig.start(m)
        rig.settle("U1")
    rig.start(*others)
    assert rig.wait("old logs", lambda: min(rig.holders("log"), default=0) in others, 60)
    sleep(10)
    rig.settle("U1")
    logs, held = rig.holders("log"), str(rig.status()["version"])
    rig.command("changes", "--prefix", "feed/", "--after", held, "--until", held, "--hold", "mine", timeout=20)
    rig.command("shell", "--exec", "set feed/a 1")
    sleep(5)
    for m in logs[:3]:
        if m == logs[1]:
            rig.kill(m)
            for path in glob.glob(f"{rig.disk(m)}/data/log-*"):
                with open(path, "r+b") as file:
                    for offset in range(30, os.path.getsize(path), 40960):
                        file.seek(offset)
                        file.write(b"damage")
        else:
            rig.destroy(m)
        rig.start(m)
        sleep(30)
        said = rig.status().get("failures_survivable")
        rig.demand("D12", said == 2, f"after machine {m}, {said} failures are survivable")
    # Status is taken at its word: the one log that was spared is among those that are lost.
    lost = [logs[3], random.choice(logs[:3])]
    rig.destroy(*lost)
    rig.wait("a commit", rig.commits, 30)
    until = str(rig.status()["version"])
    result = rig.command("changes", "--prefix", "feed/", "--after", held, "--until", until, timeout=60)
    rig.demand("O12", result.returncode == 0 and "feed/a" in result.stdout, f"the held feed failed: {result.stderr}")
    rig.start(*lost)
    rig.command("changes", "--hold", "mine", "--release")
    rig.settle("U1")
    return rig


@scenario
@needs_another_release
def stop_and_restart(folder: str, old: str, machines: int = 6) -> Rig:
    """From the build in `old="'FOLDER'"`, which shares no protocol with this, with a backup and a hold (U3, U5)."""
    old = os.path.abspath(old)
    rig = Rig(folder, machines, clients=2, build=old, tools=old)
    url, target = f"file://{start_backup(rig, '15s', old)}", Target(rig)
    held, versions = rig.status()["version"], [restorable(rig)]
    feed = ["changes", "--prefix", "feed/", "--after", str(held)]
    rig.command(*feed, "--until", str(held), "--hold", "mine", timeout=20)
    rig.command("shell", "--exec", "set feed/a 1")
    sleep(35)
    versions.append(restorable(rig))

    def restart(build: str) -> None:
        rig.kill(*rig.nodes)
        rig.builds = dict.fromkeys(rig.machines, build)
        rig.start(*rig.machines)

    # The old clients go on trying, and the first starts of this build are cut short.
    restart(BIN)
    rig.tools = BIN
    rig.clients += [rig.recorder("load", number) for number in (3, 4)]
    for _ in range(5):
        sleep(random.uniform(0.02, 0.5))
        restart(BIN)
    rig.settle("U5")
    result = rig.command("shell", "--timeout", "60s", "--exec", "get a", build=old, timeout=10)
    rig.demand("U3", result.returncode == 1, f"an old client was not refused at once: {result.stderr}")
    sleep(20)
    restart(old)
    for m in rig.machines:
        rig.demand("U5", rig.nodes.pop(m).wait(30) == 1, f"the old build did not refuse the folder of machine {m}")
    restart(BIN)
    rig.settle("U5")
    present = rig.status()["version"]
    result = rig.command(*feed, "--until", str(present), timeout=60)
    rig.demand("F2", result.returncode == 0 and "feed/a" in result.stdout, f"the held feed failed: {result.stderr}")
    rig.demand("B1", rig.wait("the backup", lambda: restorable(rig) >= present, 60), "the backup did not go on")
    rig.demand("B1", not (rig.status().get("backup") or {}).get("gaps"), "the backup has a gap")
    for version in *versions, present:
        result = target.restore(url, "--version", version)
        if rig.demand("U5", result.returncode == 0, f"could not restore {version}: {result.stderr}"):
            target.record(version)
    return rig
