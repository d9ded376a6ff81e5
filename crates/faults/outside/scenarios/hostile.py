"""One client, or one stranger, does its worst. `examples/hostile.rs` and `stranger.py` have the attacks."""

import subprocess
import sys
from time import sleep

from rig import BIN, HERE, Rig, ip

from .common import known_issue, scenario

KEPT_MIN = 0.7
# These write the users' own keys, and so must abort them. It is promised only that the users get their turns.
CONTENDING, KEPT_MIN_IF_CONTENDING = ("wide-conflicts", "many-wide-conflicts"), 0.25
# Those that fill the logs are kept apart, since the disks are in memory.
CLIENT_ATTACKS = (
    "bulky feeds unread-feeds gets large-gets scans appends small-appends estimates statuses huge holds watches small system-priority "
    "many-keys read-ranges long-ranges slow-turns wide-conflicts many-wide-conflicts losers clears "
    "fitting-appends baited-appends small-byte-maxes small-compares small-adds few-adds small-sets small-stamps small-clears"
).split()
STRANGER_ATTACKS = "silence short-hellos long-hellos hellos noise pages unfinished-pages".split()


def peak_mib(node):
    return int(open(f"/proc/{node.pid}/status").read().split("VmHWM:")[1].split()[0]) >> 10


def client(rig, role, seconds, connections=1):
    """Its large values are a tenth as large as a node's memory."""
    values = rig.memory.removesuffix("MiB")
    return [f"{BIN}/examples/hostile", rig.file, role, str(connections), str(seconds), values]


def withstand(folder, attacks, argv_of, seconds, memory_mib):
    """The attacker has the sixth machine to itself."""
    rig = Rig(folder, spare=1, tls=True, clients=1, tuning="", memory=f"{memory_mib}MiB")

    def users():
        argv = client(rig, "users", seconds)
        return [int(it) for it in subprocess.check_output(argv, env=rig.env_of("client"), timeout=90).split()]

    subprocess.check_call(client(rig, "fill", 0), env=rig.env_of("client"))
    offered, highest = [1000 * seconds, 50 * seconds], memory_mib
    rig.say(f"with no attacker, users made {users()} commits, of {offered}")
    for attack in attacks:
        with rig.window(attack, gap={"A4": 10}, recoveries={"A4": 0}, no_errors="A4"):
            argv = ["nsenter", "--net=/run/netns/m5", *argv_of(rig, attack, str(seconds + 2))]
            attacker = rig.background(attack, *argv, env=rig.env_of("client"))
            assert rig.wait("the attacker", lambda: "connected" in open(f"{folder}/{attack}.log").read(), 60)
            sleep(2)
            own, hot = (made / wanted for made, wanted in zip(users(), offered))
            limited_by = (rig.last or {}).get("limited_by")
            assert attacker.wait(60) == 0, open(f"{folder}/{attack}.log").read()
        peak = max(map(peak_mib, rig.nodes.values()))
        said = open(f"{folder}/{attack}.log").read().splitlines()[-1]
        rig.say(f"    users kept {own:.0%}, and {hot:.0%} on a hot key; {peak} MiB so far; the attacker: {said}")
        if limited_by:
            rig.say(f"    limited by: {limited_by}")
        is_enough = min(own, hot) >= (KEPT_MIN_IF_CONTENDING if attack in CONTENDING else KEPT_MIN)
        rig.demand("A4", is_enough, f"beside {attack}, users kept {own:.0%}, and {hot:.0%} on a hot key")
        rig.demand("D6", peak <= highest, f"beside {attack}, a node of {memory_mib} MiB took {peak}")
        highest = max(highest, peak)
        rig.settle()
    return rig


@scenario
@known_issue("small-commits-slow-hot-key")
def hostile(folder, attacks=CLIENT_ATTACKS, connections=1, seconds=6, memory_mib=256):
    """Beside one client's floods, with TLS, others keep 70% of their commits, and nodes their roles and memory (A4)."""

    def argv_of(rig, attack, length):
        return client(rig, attack, length, connections)

    return withstand(folder, attacks, argv_of, seconds, memory_mib)


@scenario
def strangers(folder, attacks=STRANGER_ATTACKS, seconds=6, memory_mib=128):
    """The same beside somebody with no certificate, who floods the nodes' ports and those for metrics (A4)."""

    def argv_of(rig, attack, length):
        return [sys.executable, f"{HERE}/stranger.py", attack, length, *map(ip, rig.machines)]

    return withstand(folder, attacks, argv_of, seconds, memory_mib)
