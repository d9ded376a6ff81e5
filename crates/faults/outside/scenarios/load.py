"""Too much load, or load of an awkward kind, with no fault."""

import contextlib
import json
import random
import signal
import subprocess
import sys
from time import monotonic as now
from time import sleep

from rig import BIN, HERE, Rig, sh

from .common import bench, bench_ends, problems, scenario


@scenario
def overload(
    folder,
    machines=5,
    words="quillbox --size 20MB --rate 60000 --in-flight-max 30000",
    seconds=40,
    configure="",
    pipeline=0,
    memory="512MiB",
):
    """Far more load than the cluster can take, or of an awkward kind (G9, G11, S1)."""
    rig = Rig(
        folder,
        machines,
        tuning="",
        memory=memory,
        classes=dict.fromkeys(range(machines - pipeline, machines), "pipeline"),
    )
    if configure:
        rig.command("configure", *configure.split())
        sleep(3)
    load = bench(rig, "load", *words.split(), "--threads", 2, "--seconds", seconds)
    with rig.window(words, gap={"G9": 10}, recoveries={"G9": 4}, no_errors="T12"):
        sleep(seconds)
        rig.say(
            f"sequencer {rig.holders('sequencer')}, proxies {rig.holders('proxy')}, limited by {(rig.last or {}).get('limited_by')}"
        )
    rig.say(bench_ends(rig, "load", load))
    rig.settle()
    return rig


@scenario
def hot(folder, seconds=10, rate=12000):
    """With 3% of transactions on one counter or page, the others keep most of their throughput (S1)."""
    rig, rates = Rig(folder, tuning="", clients=1), {}
    for style, share in ("counter", 0), ("counter", 0.03), ("page", 0.03):
        with rig.window(f"{style}, {share}", gap={"S1": 2}):
            result = rig.command(
                "bench",
                "hot",
                "--style",
                style,
                "--share",
                str(share),
                "--rate",
                str(rate),
                "--threads",
                "1",
                "--seconds",
                str(seconds),
                "--json",
            )
        kinds = json.loads(result.stdout)["steps"][0]["kinds"]
        rig.say({name: (round(it["per_second"]), round(it["attempts_each"], 2)) for name, it in kinds.items()})
        rates[style, share] = kinds["bystander"]["per_second"]
        rig.demand("S1", result.returncode == 0 and rates[style, share] > rates["counter", 0] * 0.9, f"rates: {rates}")
    return rig


@scenario
def huge(
    folder,
    kinds=("bytes", "sets", "clears", "wide-clears", "adds", "one-key", "read-ranges", "write-ranges", "long-keys"),
    writers=1,
    seconds=15,
    machines=5,
    memory="512MiB",
):
    """Legal transactions at the limits, with no fault. They must commit, and cause no recovery (T9, T10, G14)."""
    rig = Rig(folder, machines, tuning="", memory=memory)
    for kind in kinds:
        with rig.window(f"{writers} writers of {kind}", gap={"G14": 10}, read_gap={"G14": 10}, recoveries={"G14": 0}):
            names = [f"huge-{kind}-{n}" for n in range(writers)]
            processes = [
                rig.background(it, sys.executable, f"{HERE}/huge.py", rig.file, kind, str(seconds)) for it in names
            ]
            for name, process in zip(names, processes):
                rig.wait(name, lambda: process.poll() is not None, seconds + 150)
                process.kill()
                text = open(f"{folder}/{name}.log").read().strip()
                rig.say(text)
                rig.demand("T9" if "WRONG" in text else "T10", process.wait() == 0, text[-300:])
            sleep(3)
        rig.settle()
    return rig


@scenario
def short_queues(folder, rate="100mbit", queue="20ms", seconds=20):
    """The largest commits on narrow links, which drop what passes their queue. They cause no recovery (G14, G21)."""
    rig = Rig(folder, tuning="", clients=1)
    for m in rig.machines:
        for namespace, device in (f"m{m}", "eth0"), ("router", f"m{m}"):
            sh(f"tc -n {namespace} qdisc add dev {device} root tbf rate {rate} burst 64kb latency {queue}")
    sleep(3)
    with rig.window("large commits", gap={"G14": 10}, recoveries={"G14": 0}):
        process = rig.background("huge", sys.executable, f"{HERE}/huge.py", rig.file, "bytes", str(seconds))
        rig.wait("huge", lambda: process.poll() is not None, seconds + 100)
        process.kill()
        text = open(f"{folder}/huge.log").read().strip()
        rig.say(text)
        rig.demand("T10", process.wait() == 0, text[-300:])
        sleep(3)
    rig.settle()
    return rig


def compile_ranges(folder: str) -> None:
    include = f"{HERE}/../../capi/include"
    subprocess.run(
        f"cc -O2 -I{include} {HERE}/ranges.c -L{BIN} -lfdb_c -pthread -o {folder}/ranges", shell=True, check=True
    )


@scenario
def growing_front(folder: str, rounds: int = 5, machines: int = 12, threads: int = 16) -> Rig:
    """Load adds proxies or resolvers with no recovery. Then one is killed or frozen just as they change (G31, G1)."""
    compile_ranges(folder)
    rig = Rig(folder, machines, tuning="", classes=dict.fromkeys(range(3, machines), "pipeline"))
    argv = [f"{folder}/ranges", rig.file, "conflicts", "1000", str(threads), "3600"]

    def front() -> list[int]:
        status = rig.status()
        return [m for role in ("sequencer", "proxy", "resolver") for m in rig.holders(role, status)]

    def grow() -> list[subprocess.Popen[bytes]]:
        before = len(front())
        writers = [rig.background(f"ranges-{n}", *argv) for n in range(3)]
        has_grown = rig.wait("more roles", lambda: len(front()) > before, 40)
        rig.demand("G31", has_grown, f"no role was added, and the limit is: {rig.status().get('limited_by')}")
        return writers

    with rig.window("the front grows", gap={"G31": 10}, recoveries={"G31": 0}, no_errors="G31"):
        writers = grow()
        sleep(8)
        rig.say(f"the front is {front()}")
    for _ in range(rounds):
        for writer in writers:
            writer.kill()
        # It would take long to shrink by itself.
        for count in "1", "auto":
            rig.command("configure", "--proxies", count, "--resolvers", count)
            sleep(4)
        with rig.window("it grows again", gap={"G1": 10}):
            writers = grow()
            m, is_killed = random.choice(front()), random.random() < 0.5
            rig.say(f"{m} is {'killed' if is_killed else 'frozen'}")
            rig.kill(m) if is_killed else rig.signal(m, signal.SIGSTOP)
            sleep(3)
            rig.start(m) if is_killed else rig.signal(m, signal.SIGCONT)
            sleep(3)
    for writer in writers:
        writer.kill()
    rig.settle()
    return rig


@scenario
def ranges(
    folder,
    kind="clears",
    count=1000,
    threads=4,
    writers=1,
    seconds=36,
    machines=5,
    pipeline=0,
    configure="",
    memory="512MiB",
):
    """Many range clears, or so many conflict ranges that a resolver is overloaded (G14, G9). It needs a C compiler."""
    compile_ranges(folder)
    rig = Rig(
        folder,
        machines,
        tuning="",
        memory=memory,
        clients=2,
        classes=dict.fromkeys(range(machines - pipeline, machines), "pipeline"),
    )
    if configure:
        rig.command("configure", *configure.split())
        sleep(3)
    argv = [f"{folder}/ranges", rig.file, kind, str(count), str(threads), str(seconds)]
    processes = [rig.background(f"ranges-{n}", *argv) for n in range(writers)]
    with rig.window(
        f"{writers * threads} writers of {count} {kind} each",
        gap={"G9": 10},
        read_gap={"G9": 10},
        recoveries={"G9": 4},
        no_errors="T12",
    ):
        for _ in range(3):
            sleep(seconds / 3)
            nodes = (rig.last or {}).get("nodes", [])
            rig.say(
                f"limited by {(rig.last or {}).get('limited_by')}; busy: {[round(it.get('busy') or 0, 2) for it in nodes]}; named: {problems(rig)}"
            )
    with rig.window("the load is gone", gap={"G9": 10}, read_gap={"G9": 10}):
        for n, process in enumerate(processes):
            rig.demand("T12", process.wait(60) == 0, "a writer failed")
            rig.say(open(f"{folder}/ranges-{n}.log").read().strip())
        sleep(11)
        rig.settle()
    stalls = [int(line.split("=")[-1]) for line in rig.stalls()]
    rig.demand("G14", not stalls, f"nodes logged that their threads were held up, for {stalls} ms")
    return rig


@scenario
def priorities(folder, seconds=15, rate=300):
    """Beside a client that overloads the cluster, batch priority is held back first, and a light client is not (G16)."""
    rig, rates = Rig(folder, tuning="", clients=1), {}
    stop = rig.starve(rig.holders("proxy")[0], 0.8, 0.01)  # So that one client is enough.
    common = ["--threads", 1, "--json", "--seconds"]
    heavy = bench(rig, "heavy", "mix", "--style", "saves", "--keys", 20000, "--clients", 3000, *common, seconds + 15)
    sleep(8)
    with rig.window("a heavy client, a light one, and one of batch priority", gap={"G9": 10}, no_errors="T12"):
        light = ["hot", "--share", 0, "--rate", rate, *common, seconds]
        processes = {"light": bench(rig, "light", *light), "batch": bench(rig, "batch", *light, "--batch")}
        sleep(seconds / 2)
        rig.say(f"limited by {rig.status().get('limited_by')}")
        for name, process in {**processes, "heavy": heavy}.items():
            bench_ends(rig, name, process)
            text = open(f"{folder}/{name}.log").read()
            rates[name] = json.JSONDecoder().raw_decode(text[text.index("{") :])[0]["steps"][0]["kinds"].popitem()[1]
            rig.say(f"{name}: {rates[name]}")
    stop()
    light, batch, heavy = (rates[name]["p50_ms"] for name in ("light", "batch", "heavy"))
    rig.demand("G16", light < batch and light < heavy, f"medians of {light}, {batch} and {heavy} ms")
    rig.demand("G16", rates["light"]["per_second"] > 0.9 * rate, "the light client fell behind")
    return rig


@scenario
def many_resolvers(folder):
    """With seven resolvers, the largest transaction of stamped keys commits, and causes no recovery (T10, G14)."""
    rig = Rig(folder, 13, tuning="", clients=1)
    rig.command("configure", "--resolvers", "7")
    assert rig.wait("the resolvers", lambda: len(rig.holders("resolver")) == 7, 30)
    sleep(3)
    tr, error = rig.database().create_transaction(), None
    with rig.window("990 keys of 10 kB that begin with their stamp", gap={"G14": 10}, recoveries={"G14": 0}):
        for n in range(990):
            tr.set_versionstamped_key(bytes(10) + b"%04d" % n + bytes(9_980) + bytes(4), b"")
        try:
            tr.commit().wait()
        except sys.modules["fdb"].FDBError as failure:
            error = failure.code
        sleep(3)
    rig.demand("T10", not error, f"it failed with {error}")
    return rig


@scenario
def memory(folder, seconds=27, values=700):
    """Large commits lose conflicts, and small ones append to many large values. Nodes keep to their memory (D6)."""
    rig = Rig(folder, tuning="", clients=1, memory="256MiB")
    db, end = rig.database(), now() + seconds
    while now() < end:
        tr = db.create_transaction()
        tr[b"contested"].wait()
        db[b"contested"] = b""
        tr[b"lost/a"] = tr[b"lost/b"] = bytes(100_000)
        with contextlib.suppress(sys.modules["fdb"].FDBError):
            tr.commit().wait()
    keys = [b"long/%04d" % n for n in range(values)]
    for key in keys:
        db[key] = bytes(66_000)
    sleep(11)

    @sys.modules["fdb"].transactional
    def append(tr, keys):
        for key in keys:
            tr.append_if_fits(key, b"+")

    for _ in range(4):
        for part in range(10):
            append(db, keys[part::10])
        append(db, keys * 2)
    rig.demand("T4", all(db[key] == bytes(66_000) + b"+" * 12 for key in keys[::20]), "the appends are wrong")
    return rig
