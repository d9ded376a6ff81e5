"""Links lose some packets or all, and commits must go on."""

import subprocess
from time import monotonic as now
from time import sleep

from rig import CLIENTS, Rig, between, cut, ip, lossy

from .common import GREY, bench, bench_ends, problems, scenario


@scenario
def loss(
    folder,
    role="sequencer",
    percent=3,
    seconds=30,
    machines=7,
    pipeline=0,
    rate=1000,
    both=False,
    rounds=1,
    configure="",
):
    """One machine loses packets. Its roles must leave by one recovery, and status must name it (G6, G7, O1)."""
    rig = Rig(folder, machines, tuning="", classes=dict.fromkeys(range(machines - pipeline, machines), "pipeline"))
    rig.command("configure", *configure.split())
    load = rate and bench(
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
        rounds * (seconds + 30) + 10,
    )
    sleep(8)
    for _ in range(rounds):
        m = rig.holders(role)[0]
        rig.network(*lossy(cut(m)[: 1 + both], percent))
        with rig.window(
            f"machine {m}, with {' '.join(rig.node(m)['roles'])}, loses {percent}%",
            gap={"G1": 10},
            recoveries={"G6": 1},
        ):
            named = rig.wait("status to name it", lambda: f"m{m}" in problems(rig), seconds)
            rig.demand("O7", named, "status never named the machine")
            if named:
                with rig.window(f"status names {problems(rig)}", unhealthy=True):
                    sleep(seconds)
            roles = set(rig.node(m)["roles"]) & {"sequencer", "proxy", "resolver", "log", "controller"}
            rig.demand("G6", not roles, f"machine {m} still has {roles}")
        rig.network()
        with rig.window("it is well again", recoveries={"G7": 1}):
            sleep(30)
    if load:
        bench_ends(rig, "quillbox", load)
    return rig


@scenario
def grey(folder, faults=tuple(GREY), roles=("sequencer", "controller"), seconds=25, machines=5, clients=3):
    """Machines whose links pass some packets and not others (G1)."""
    rig = Rig(folder, machines, clients=clients)
    for fault in faults:
        chosen = []
        for role in roles:
            chosen += [it for it in rig.holders(role) if it not in chosen][:1]
        rig.network(*sum((GREY[fault](m) for m in chosen), []))
        with rig.window(f"{fault} on {chosen}", gap={"G1": 10}, read_gap={"G1": 10}):
            sleep(seconds)
            rig.say(f"status names {problems(rig)}, healthy: {(rig.last or {}).get('healthy')}")
        rig.network()
        rig.settle()
    return rig


@scenario
def flapping_link(
    folder,
    cuts=(0.1, 0.1, 0.1, 0.25, 0.25, 0.25, 0.45, 0.45, 0.65, 0.65, 1, 1, 1.45, 1.45, 2, 2),
    calm=30,
    then="cut",
    seconds=12,
):
    """The clients' link to the proxy's machine flaps, is well for a while, and then fails (G10, G1)."""
    rig = Rig(folder, clients=4)
    m = rig.holders("proxy")[0]
    with rig.window(f"the clients' link to {m} flaps", gap={"G1": 10}):
        for length in cuts:
            rig.network(*between(m, CLIENTS))
            sleep(length)
            rig.network()
            sleep(0.3 + length)
    sleep(calm)
    with rig.window(f"then: {then}", gap={"G1": 10, "G10": 2}):
        rig.network(*(between(m, CLIENTS) if then == "cut" else GREY[then](m)))
        sleep(seconds)
    rig.network()
    return rig


@scenario
def one_seed(folder):
    """Clients, commands and a new node have one live node in their cluster file, whichever it is (G3)."""
    rig = Rig(folder, 7, spare=1)
    name = open(rig.file).read().strip().split("@")[0]
    dead = [f"{ip(7)}:{4600 + n}" for n in range(4)]  # Nothing listens there.
    silent = [f"10.89.{100 + n}.2:4500" for n in range(12)]  # No answer comes from there.
    rig.network("ip daddr 10.89.100.0-10.89.120.255")
    subprocess.run("ip -n router route add 10.89.96.0/19 dev m7".split(), check=True)

    def attempt(what, others, live):
        path = f"{folder}/{len(others)}-{live}-{what}.cluster"
        with open(path, "w") as file:
            file.write(f"{name}@{','.join(others + [f'{ip(live)}:4500'])}\n")
        for words in ["shell", "--exec", "set canary 1; get canary"], ["status"]:
            began, result = now(), rig.command(*words, "--cluster", path)
            rig.say(
                f"{words[0]} with {len(others)} {what} nodes before node {live}: exit {result.returncode} after {now() - began:.1f} s"
            )
            rig.demand(
                "G3",
                result.returncode == 0,
                f"{words[0]} with {len(others)} {what} nodes first: {result.stdout[:300]}{result.stderr}",
            )
        return path

    for live in 0, 6:
        attempt("dead", dead, live)
        attempt("silent", silent[:4], live)
        attempt("silent", silent[:5], live)
        path = attempt("silent", silent, live)
    rig.clients.append(rig.recorder("load", 9, path))
    rig.start(7, file=path)
    rig.demand(
        "G3", rig.wait("the new node", lambda: rig.node(7).get("up"), 60), "a new node with one live seed did not join"
    )
    sleep(6)
    rig.kill(6)
    with rig.window("that one node dies too, and so does the sequencer", gap={"G1": 10}):
        victim = rig.holders("sequencer")[0]
        if victim in rig.nodes:
            rig.kill(victim)
        sleep(12)
    rig.start(*{6, victim})
    rig.settle()
    return rig
