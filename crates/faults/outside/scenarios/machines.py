"""Machines crash, freeze, starve and restart, and commits must go on."""

import os
import random
import signal
import subprocess
import threading
from time import monotonic as now
from time import sleep

from rig import CLIENTS, Rig, between, cut, ip, lossy

from .common import bench, bench_ends, known_issue, problems, scenario


@scenario
def calm(folder, seconds=20):
    """No fault: the control."""
    rig = Rig(folder)
    with rig.window("calm", gap={"G1": 10}, no_errors="T12"):
        sleep(seconds)
    return rig


FAULTS = (
    "kill",
    "erase",
    "freeze",
    "cut",
    "mute",
    "deaf",
    "lossy",
    "dial-out",
    "some-links",
    "peers",
    "starve",
    "flap",
    "term",
)


@scenario
def turns(
    folder,
    seconds=180,
    machines=5,
    faults=FAULTS,
    lengths=(0.2, 1, 2, 4, 8, 14, 26),
    tuning="--shard-size 256KiB",
    **options,
):
    """Two machines at a time are bad, and each gives way to another as soon as the documents allow (G1, G2)."""
    rig, rules, lock = Rig(folder, machines, tuning=tuning, **options), {}, threading.Lock()
    bad, end, erased = set(), now() + seconds, set()

    def set_rules(m, mine):
        with lock:
            rules[m] = mine
            rig.network(*sum(rules.values(), []))

    def strike(m, fault, length, dice):
        others = [it for it in rig.machines if it != m]
        network = {
            "cut": cut(m),
            "mute": cut(m)[:1],
            "deaf": cut(m)[1:],
            "lossy": lossy(cut(m), dice.choice([3, 10, 20, 35, 50])),
            "dial-out": [f"ip daddr {ip(m)} tcp dport 4500"],
            "peers": sum((between(m, it) for it in others), []),
            "some-links": [dice.choice(between(m, it)) for it in dice.sample(others + [CLIENTS], dice.randint(1, 3))],
        }
        if fault in network:
            set_rules(m, network[fault])
            sleep(length)
            set_rules(m, [])
        elif fault == "freeze":
            rig.signal(m, signal.SIGSTOP)
            sleep(length)
            rig.signal(m, signal.SIGCONT)
        elif fault == "starve":
            stop = rig.starve(m, dice.choice([0.02, 0.1, 0.4]), dice.choice([0.1, 0.25, 0.9]))
            sleep(length)
            stop()
        elif fault == "flap":
            until, down, up = now() + length, dice.choice([0.3, 0.6, 1.2]), dice.choice([0.05, 0.2, 0.6])
            while now() < until:
                set_rules(m, cut(m))
                sleep(down)
                set_rules(m, [])
                sleep(up)
        else:
            if fault == "term":
                node = rig.nodes.pop(m)
                node.terminate()
                node.wait(60)
            else:
                (rig.destroy if fault == "erase" else rig.kill)(m)
            sleep(length)
            rig.start(m)

    def take_turns(dice):
        while now() < end:
            status = rig.last or {}
            liked = rig.holders(
                dice.choice(["sequencer", "sequencer", "controller", "controller", "log", "distributor"]),
                status or {"nodes": []},
            )
            with lock:
                m = dice.choice([it for it in liked if it not in bad] or [it for it in rig.machines if it not in bad])
                bad.add(m)
            fault, length = dice.choice(faults), dice.choice(lengths)
            rig.say(f"machine {m}: {fault} for {length} s")
            strike(m, fault, length, dice)
            back = rig.wait(f"machine {m} to be ready", lambda: rig.get(m, "ready")[0] == 200, 120)
            back = back and rig.wait("a commit", rig.commits, 120)
            if back and fault == "erase":
                # Status may count only what the other bad machine leaves, so wait for that one too.
                erased.add(m)
                back = rig.wait("status to count it", lambda: rig.status().get("failures_survivable") == 2, 200)
                erased.discard(m)
            if not rig.demand(
                "G2", back, f"machine {m} never caught up: {rig.get(m, 'ready')}\n{rig.command('status').stdout}"
            ):
                return
            rig.say(f"machine {m} is back")
            with lock:
                bad.discard(m)
            rig.wait("an erased machine", lambda: not erased, 200)

    with rig.window("taking turns", gap={"G2": 10}):
        threads = [threading.Thread(target=take_turns, args=[random.Random(random.random())]) for _ in range(2)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    rig.settle()
    return rig


@scenario
def gentle(folder, rounds=2, machines=5):
    """Restarts in turn by SIGTERM, as the operations guide says (G5)."""
    rig = Rig(folder, machines)
    for m in rig.machines * rounds:
        with rig.window(f"restart {m}, with {' '.join(rig.node(m)['roles'])}", no_errors="G5", gap={"G5": 1}):
            node = rig.nodes.pop(m)
            node.terminate()
            rig.demand("G5", node.wait(30) == 0, f"node {m} exited with {node.poll()}")
            rig.start(m)
            rig.settle()
    return rig


@scenario
def starved(folder, count=2, share=0.1, period=0.1, seconds=40, machines=5, rate=0, role="sequencer"):
    """Some machines, or all, get only a share of each period on the processor (G1, G6, G8)."""
    rig = Rig(folder, machines)
    load = rate and bench(
        rig, "quillbox", "quillbox", "--size", "10MB", "--rate", rate, "--threads", 1, "--seconds", seconds + 20
    )
    sleep(5)
    chosen = list(dict.fromkeys(rig.holders(role) + rig.holders("controller") + rig.machines))[:count]
    stops = [(sleep(random.random() * period), rig.starve(m, share, period))[1] for m in chosen]
    with rig.window(f"{chosen} run for {share} of each {period} s", gap={"G1" if count <= 2 else "G8": 10}):
        sleep(seconds / 2)
        with rig.window("the second half", recoveries={"G6" if count <= 2 else "G8": 3}):
            sleep(seconds / 2)
        rig.say(
            f"status names {problems(rig)}, with a failure timeout of {(rig.last or {}).get('failure_timeout_seconds')}"
        )
    for stop in stops:
        stop()
    with rig.window("all are well", gap={"G1": 10}):
        sleep(12)
    if load:
        bench_ends(rig, "quillbox", load)
    rig.settle()
    return rig


@scenario
@known_issue("every-node-starved")
def famine(folder, loops=4, seconds=40):
    """All nodes run at the lowest priority, beside so many busy loops for each core (G8)."""
    rig = Rig(folder)
    for node in rig.nodes.values():
        for thread in os.listdir(f"/proc/{node.pid}/task"):
            os.setpriority(os.PRIO_PROCESS, int(thread), 19)
    hogs = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(loops * len(os.sched_getaffinity(0)))]
    with rig.window(f"beside {len(hogs)} busy loops", gap={"G8": 10}, recoveries={"G8": 6}):
        sleep(seconds)
    for hog in hogs:
        hog.kill()
    with rig.window("they are gone", gap={"G1": 10}):
        sleep(5)
        rig.settle()
    return rig


@scenario
def frozen(folder, seconds=3, rate=1000):
    """Each replica in turn is frozen for 3 s, and then cut off from the logs alone, so that it answers but lags (S3, O5)."""
    rig = Rig(folder, 9, classes={m: "pipeline" if m < 5 else "storage" for m in range(9)})
    load = bench(
        rig,
        "quillbox",
        "quillbox",
        "--size",
        "10MB",
        "--rate",
        rate,
        "--threads",
        1,
        "--seconds",
        8 * (seconds + 6) + 8,
    )
    sleep(8)
    for m in range(5, 9):
        with rig.window(f"replica {m} is frozen", gap={"S3": 1}, read_gap={"S3": 1}, no_errors="S3"):
            rig.signal(m, signal.SIGSTOP)
            sleep(seconds)
            rig.signal(m, signal.SIGCONT)
            sleep(6)
        with rig.window(f"replica {m} is cut off from the logs", gap={"S3": 1}, read_gap={"S3": 1}, no_errors="S3"):
            rig.network(*[f"ip saddr {ip(log)} ip daddr {ip(m)}" for log in rig.holders("log")])
            sleep(seconds)
            rig.network()
            sleep(6)
    rig.say(bench_ends(rig, "quillbox", load))
    return rig


@scenario
def comeback(folder, rounds=8, machines=5, count=2, away=13):
    """Machines are killed, and start again. No other may be blamed, and their roles return by one recovery (O7, G7)."""
    rig = Rig(folder, machines)
    for _ in range(rounds):
        victims, blamed = random.sample(rig.machines, count), {}
        rig.kill(*victims)
        sleep(away)
        with rig.window(f"{victims} come back"):
            rig.start(*victims)
            for _ in range(40):
                status = (sleep(0.1), rig.status())[1]
                blamed |= {
                    it["machine"]: it["problem"]
                    for it in status["nodes"]
                    if it.get("problem") and int(it["machine"][1:]) not in victims
                }
                blamed |= {
                    it["generation"]: it["reason"]
                    for it in status["recoveries"]
                    if "broken link" in it["reason"] and it["age_seconds"] < 1
                }
        rig.demand("O7", not blamed, f"no link was ever broken, but when {victims} came back, status said {blamed}")
        rig.settle()
    return rig


@scenario
def no_quorum(folder):
    """Three coordinators die, and the pipeline is elsewhere. It serves on, and one of their disks brings all back (X5)."""
    rig = Rig(folder, 13, classes={m: "pipeline" if m > 7 else "storage" for m in range(13)}, clients=2)
    status = rig.status()
    busy = sum((rig.holders(role, status) for role in ("sequencer", "proxy", "resolver", "log")), [])
    lost = [m for m in rig.holders("coordinator", status) if m not in busy][:3]
    assert len(lost) == 3, "the pipeline is on the coordinators"
    rig.kill(*lost)
    with rig.window(f"coordinators {lost} are dead", gap={"X5": 10}, unhealthy=True):
        sleep(12)
        rig.say(rig.command("status").stdout.splitlines()[0])
        rig.demand("X5", rig.commits("5s"), "a new client could not commit")
    rig.start(*lost)
    rig.settle("X5")
    return rig
