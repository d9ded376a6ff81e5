"""`status` and `/ready` must tell the truth."""

import json
import random
import signal
from time import sleep

from rig import BIN, CLIENTS, Rig, between, cut, ip

from .common import GREY, scenario


@scenario
def truth(folder, seconds=9):
    """Status, /ready and /health in states that are known (O1 to O5)."""
    rig = Rig(folder, 6)

    def show(*machines):
        result = rig.command("status")
        rig.say(
            f"exit {result.returncode}: {(result.stdout or result.stderr).splitlines()[0]}  "
            + " ".join(f"{m}: {rig.get(m, 'ready')}" for m in machines)
        )
        for m in machines:
            rig.demand("O4", rig.get(m, "health")[0] == 200, f"/health of node {m} failed")
            rig.demand("O4", "outside/" not in rig.get(m, "metrics")[1], "/metrics shows a key")
        return result

    def state(name, rules, machines, **demands):
        rig.network(*rules)
        with rig.window(name, **demands):
            sleep(seconds)
            show(*machines)
        rig.network()
        rig.settle()

    for role in "sequencer", "controller", "storage":
        m = rig.holders(role)[-1]
        state(f"the {role}, {m}, is cut off", cut(m), [m], unhealthy=True, unready=[m], gap={"G1": 10})
    m = next(it for it in rig.holders("storage") if it not in rig.holders("log") + rig.holders("controller"))
    logs = [
        f"ip saddr {ip(log)} ip daddr {ip(m)}" for log in rig.holders("log") if log not in rig.holders("controller")
    ]
    state(f"storage {m} hears only the controller", logs, [m], unhealthy=True)
    state(f"nobody can dial storage {m}", [f"ip daddr {ip(m)} tcp dport 4500"], [m], unhealthy=True)
    m = rig.holders("sequencer")[0]
    state(f"clients cannot reach the proxy, {m}", [f"ip saddr {ip(CLIENTS)} ip daddr {ip(m)}"], [m], gap={"G10": 3})
    everything = [f"ip saddr {ip(a)} ip daddr {ip(b)}" for a in rig.machines for b in rig.machines if a != b]
    state("no node reaches another", everything, rig.machines, unhealthy=True, unready=rig.machines)

    lost = rig.holders("coordinator")[:3]
    rig.kill(*lost)
    with rig.window(f"three coordinators, {lost}, are dead", unhealthy=True):
        sleep(seconds)
        rig.say(show(*rig.nodes).stdout)
        rig.demand(
            "O3", rig.command("status", "--wait", "--timeout", "2s").returncode == 1, "status --wait did not fail"
        )
    rig.start(*lost)
    rig.settle()
    rig.kill(*rig.machines)
    rig.start(*rig.machines[1:])
    with rig.window("after a power cut, machine 0 stays away", unhealthy=True, unready=rig.machines[1:]):
        sleep(seconds)
        result = show(*rig.nodes)
        rig.demand("O3", result.returncode == 1 and "m0" in result.stdout, f"status did not name it: {result.stdout}")
    rig.start(0)
    with rig.window("it is back", gap={"G4": 10}):
        sleep(11)
    rig.settle()
    return rig


@scenario
def word(folder, state="low-disk", machines=5, tries=3, pipeline=0):
    """In some state, as many machines are killed as status says can be lost. Commits must go on (O2)."""
    rig = Rig(
        folder,
        machines,
        tuning="--shard-size 256KiB --disk-reserve 32MiB",
        disk="400m",
        classes=dict.fromkeys(range(machines - pipeline, machines), "pipeline"),
    )
    odd = rig.holders("log")[-1]
    if state == "low-disk":
        rig.leave_free(odd, 16 << 20)
    if state == "full-disk":
        rig.leave_free(odd, 0)
    if state == "excluded":
        rig.command("exclude", f"m{odd}")
    if state == "excluded-gone":
        rig.command("exclude", f"m{odd}")
        rig.destroy(odd)
    if state == "three-logs":
        rig.command("configure", "--resolvers", "3")
    if state == "broken-link":
        rig.network(*between(odd, rig.holders("log")[0]))
    if state in GREY:
        rig.network(*GREY[state](odd))
    rig.say(f"machine {odd}: {state}")
    for _ in range(tries):
        sleep(12)
        count = rig.status()["failures_survivable"]
        rig.say(rig.command("status").stdout.splitlines()[0])
        victims = random.sample([it for it in rig.nodes if it != odd], count)
        rig.kill(*victims)
        with rig.window(f"{victims} are killed", gap={"O2": 10}, read_gap={"O2": 10}):
            sleep(13)
            rig.say(rig.command("status").stdout.splitlines()[0])
        rig.start(*victims)
    rig.leave_free(odd, None)
    rig.network()
    rig.settle()
    return rig


@scenario
def ready(folder):
    """A storage server that hears the controller but no log falls behind, and is not ready (O5)."""
    rig = Rig(folder, 10, classes={m: "storage" if m < 5 else "pipeline" for m in range(10)})
    m = next(it for it in rig.holders("storage") if it not in rig.holders("controller"))
    rig.say(f"controller {rig.holders('controller')}, logs {rig.holders('log')}")
    rig.network(*sum((between(m, it) for it in range(5, 10) if it not in rig.holders("controller")), []))
    sleep(5)
    with rig.window(f"storage {m} hears no log", unhealthy=True, gap={"S3": 1}, read_gap={"S3": 1}):
        for _ in range(3):
            answers = [(sleep(0.02), rig.get(m, "ready")[0])[1] for _ in range(150)]
            storage = rig.node(m).get("storage") or {}
            is_behind = (
                storage.get("lag_seconds") or 0
            ) > 5  # After 20 s its shards are moved, and it is rightly ready.
            rig.demand(
                "O5",
                200 not in answers or not is_behind,
                f"{answers.count(200)} of {len(answers)} calls of /ready succeeded on a server "
                f"that is stuck at version {storage.get('applied_version')}, {storage.get('lag_seconds') or 0:.0f} s behind",
            )
    rig.network()
    rig.settle()
    return rig


STATUS_FIELDS = {
    "client": "database_status coordinators cluster_file messages timestamp",
    "cluster": "database_available fault_tolerance full_replication generation recovery_state configuration messages",
    "cluster.data": "state total_kv_size_bytes partitions_count average_partition_size_bytes "
    "least_operating_space_bytes_log_server least_operating_space_bytes_storage_server",
    "cluster.workload.transactions": "started committed conflicted",
    "cluster.workload.operations": "read_requests",
    "cluster.workload.bytes": "written",
    "cluster.latency_probe": "transaction_start_seconds read_seconds commit_seconds",
    "cluster.qos": "performance_limited_by released_transactions_per_second worst_data_lag_storage_server "
    "worst_queue_bytes_log_server worst_queue_bytes_storage_server",
}


@scenario
def status_key(folder):
    """The C API's status key has the fields listed, no others for what is not measured, and tells the truth (C3)."""
    rig = Rig(folder)
    db = rig.database()

    def read(when):
        status = json.loads(db[b"\xff\xff/status/json"])
        with open(f"{folder}/status-{when}.json", "w") as file:
            json.dump(status, file, indent=1)
        return status

    def under(status, path):
        for name in path.split("."):
            status = status.get(name, {})
        return status

    sleep(3)
    status = read("well")
    for path, names in STATUS_FIELDS.items():
        missing = set(names.split()) - set(under(status, path))
        rig.demand("C3", not missing, f"{path} lacks {missing}")
    processes = under(status, "cluster.processes").values()
    rig.demand("C3", len(processes) == 5, f"{len(processes)} processes are listed")
    for it in processes:
        missing = {"address", "machine_id", "class_type", "roles", "cpu", "memory", "uptime_seconds"} - set(it)
        rig.demand("C3", not missing and not {"network", "disk"} & set(it), f"a process has {list(it)}")
    rig.demand("C3", not {"machines", "clients"} & set(status["cluster"]), f"cluster has {list(status['cluster'])}")
    rig.demand("C3", under(status, "cluster.workload.transactions.committed.hz"), "no commits are counted")
    for dead in range(5):
        status = read(f"{dead}-dead")
        says = under(status, "client.database_status")
        spare = under(status, "cluster.fault_tolerance.max_zone_failures_without_losing_availability") or 0
        rig.say(f"{dead} dead: {says}, and {spare} more can be lost")
        rig.demand("C3", says["healthy"] == (dead == 0) and says["available"] == (dead < 3), f"{dead} dead: {says}")
        rig.demand("C3", spare <= max(2 - dead, 0), f"{dead} dead, and {spare} more can be lost")
        rig.kill(dead)
        sleep(4)
    rig.start(*rig.machines)
    rig.settle()
    return rig


@scenario
def waiting(folder, delays=(1.0, 1.2, 1.35, 1.45, 1.6)):
    """Trouble begins just as `status --wait` is about to return. It must say that all is well, or wait on (O3)."""
    rig = Rig(folder, clients=1)
    for delay in delays:
        command = rig.background("wait", f"{BIN}/ledgerline", "status", "--wait", "--timeout", "120s")
        sleep(delay)
        rig.kill(0, 1, 2)
        sleep(6)
        rig.start(0, 1, 2)
        code, text = command.wait(130), open(f"{folder}/wait.log").read()
        rig.demand("O3", code == 0 and "Healthy." in text, f"after {delay} s it exits with {code}: {text[:120]}")
        rig.settle()
    return rig


@scenario
def held_restart(folder, faults=("term", "kill", "power-cut", "kill-then-power-cut")):
    """Under a hold that stands still, logs restart with their disks intact. The cluster must get healthy again (G13)."""
    rig = Rig(folder, 6, clients=2)
    version = str(rig.status()["version"])
    rig.command("changes", "--prefix", "feed/", "--after", version, "--until", version, "--hold", "mine")
    for fault in faults:
        m = rig.holders("log")[-1]
        rig.say(f"machine {m}: {fault}")
        if fault == "term":
            rig.signal(m, signal.SIGTERM)
            rig.nodes.pop(m).wait(30)
            rig.start(m)
        if "kill" in fault:
            rig.kill(m)
            sleep(0.3)
            rig.start(m)
        if "power-cut" in fault:
            rig.kill(*rig.machines)
            rig.start(*rig.machines)
        sleep(5)
        if not rig.settle(seconds=60):
            break
    return rig
