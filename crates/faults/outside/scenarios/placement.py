"""Where data goes, how fast it is copied, and where it is read."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from time import monotonic as now
from time import sleep

from rig import CLIENTS, Rig, ip, sh

from .common import bench, scenario

ROUTER = "ip netns exec router nft"

# Run as `python -c`, with a cluster file. It keeps asking for keys in every shard of `rows/`.
READ_EVERYWHERE = """
import fdb, os, sys, time
fdb.api_version(730)
read = fdb.transactional(lambda tr: [it.wait() for it in [tr[b"rows/" + os.urandom(10)] for _ in range(200)]])
db = fdb.open(sys.argv[1])
while True:
    read(db)
    time.sleep(0.01)
"""


def load(db, prefix, megabytes, in_order=False, pause=0):
    """In transactions of 100 kB, as the guide says."""

    @sys.modules["fdb"].transactional
    def write(tr, part):
        for row in range(20):
            tr[prefix + (b"%08d%02d" % (part, row) if in_order else os.urandom(10))] = os.urandom(5000)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda part: (write(db, part), sleep(pause)), range(10 * megabytes)))


def count_packets(machines):
    rules = [
        f"add counter t m{m}; add rule t c ip daddr {ip(m)} ip saddr != {ip(CLIENTS)} counter name m{m};"
        for m in machines
    ]
    sh(f"{ROUTER} 'add table t; add chain t c {{ type filter hook forward priority 0; }}; {''.join(rules)}'")


def counted(name):
    return int(subprocess.check_output(f"{ROUTER} list counter t {name}", shell=True).split(b"bytes")[1].split()[0])


def received(m):
    """The bytes that a machine has had from other machines, since `count_packets`."""
    return counted(f"m{m}")


def counter(rig, m, name):
    lines = rig.get(m, "metrics")[1].splitlines()
    return sum(float(it.split()[-1]) for it in lines if it.startswith(f"ledgerline_{name}"))


@scenario
def bulk_load(folder, in_order=False, megabytes=300, storage=9):
    """A load into an empty cluster is spread over all storage machines as it arrives, and not afterwards (S5)."""
    classes = {m: "storage" if m < storage else "pipeline" for m in range(storage + 5)}
    rig = Rig(folder, storage + 5, tuning="--shard-size 8MiB", classes=classes, clients=0, memory="256MiB")
    count_packets(range(storage))
    load(rig.database(), b"rows/", megabytes, in_order, pause=0.03)
    arrived = [received(m) / 1e6 for m in range(storage)]
    sleep(15)
    rig.settle()
    total, fair = sum(map(received, range(storage))) / 1e6, 3 * megabytes / storage
    rig.say(f"during the load, they received {[round(it) for it in arrived]} MB, and {total:.0f} MB in all")
    rig.demand("S5", fair / 2 < min(arrived) and max(arrived) < 2 * fair, f"a fair share is {fair:.0f} MB")
    rig.demand("S5", total < 1.5 * 3 * megabytes, f"three copies of {megabytes} MB took {total:.0f} MB")
    return rig


@scenario
def copy_rate(folder, megabytes=200, rate_mib=2, seconds=10):
    """Three nodes that have readers give a fourth no more than `--copy-rate` each, and twice their writes (S6)."""
    rig = Rig(folder, 3, spare=1, tuning=f"--shard-size 8MiB --copy-rate {rate_mib}MiB", clients=0)
    load(rig.database(), b"rows/", megabytes)
    readers = bench(rig, "readers", "mix", "--style", "reads", "--keys", 2000, "--rate", 3000, "--seconds", 200)
    # The benchmark's keys are in one shard, which may be the first to leave the excluded machine.
    everywhere = rig.background("everywhere", sys.executable, "-c", READ_EVERYWHERE, rig.file)
    sleep(15)
    assert readers.poll() is None, open(f"{folder}/readers.log").read()
    count_packets([3])
    for m in range(3):
        sh(f"{ROUTER} 'add counter t from{m}; add rule t c ip saddr {ip(m)} ip daddr {ip(3)} counter name from{m}'")
    rig.start(3)
    rig.wait("the new node", lambda: rig.node(3).get("up"), 30)
    rig.command("exclude", "--no-wait", "m0")
    assert rig.wait("the copying", lambda: received(3) > 5e6, 60)
    before = {name: (counted(name), now()) for name in ("m3", "from0", "from1", "from2")}
    reads = []
    for second in range(seconds + 1):
        sleep(min(second, 1))
        reads.append([counter(rig, m, "reads_total") for m in range(3)])
    rate, *each = [(counted(name) - count) / (now() - began) / 2**20 for name, (count, began) in before.items()]
    fewest = min(new - old for pair in zip(reads, reads[1:]) for old, new in zip(*pair))
    rig.say(f"the new node received {rate:.1f} MiB a second: {[round(it, 2) for it in each]}")
    rig.say(f"each of the others served at least {fewest:.0f} reads in every second")
    assert fewest >= 100, "a node had next to no readers, and so no limit"
    rig.demand("S6", rate < 3 * rate_mib * 1.2, f"three nodes gave {rate:.1f} MiB a second")  # With all headers.
    rig.demand("S6", max(each) < rate_mib * 1.2, f"one node gave {max(each):.1f} MiB a second")
    readers.kill()
    everywhere.kill()
    rig.settle()
    return rig


@scenario
def own_zone(folder, reads=3000):
    """A client that names its zone reads there, elsewhere while that is down, and there again afterwards (Z3)."""
    rig = Rig(folder, 6, zones=3, clients=0)
    db, keys = rig.database(), [b"row/%04d" % n for n in range(500)]
    for key in keys:
        db[key] = key * 200
    rig.settle()

    def read():
        rig.demand("P2", all(db[it] == it * 200 for it in keys * (reads // len(keys))), "a row is wrong")

    def share_of(zone):
        before = {m: counter(rig, m, "reads_total") for m in rig.nodes}
        read()
        sleep(0.5)
        served = {m: counter(rig, m, "reads_total") - before[m] for m in rig.nodes}
        rig.say(f"a client in zone {zone} was served {served}")
        return sum(count for m, count in served.items() if m % 3 == zone) / reads

    for zone in range(3):
        db.options.set_datacenter_id(f"z{zone}")
        rig.demand("Z3", share_of(zone) > 0.9, f"it read outside zone {zone}")
    rig.kill(2, 5)
    read()
    rig.start(2, 5)
    rig.settle()
    rig.demand("Z3", rig.wait("reads to return", lambda: share_of(2) > 0.9, 40), "it did not return to its zone")
    return rig
