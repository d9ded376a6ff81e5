#!/usr/bin/env python3
"""Sums up a run on many machines: digest.py FOLDER [FROM TO], with every machine's results below it.

Also writes FOLDER/seconds.csv. Latencies are those of the median client, unless they say otherwise.
Recoveries move the roles, so give FROM and TO, in seconds of each step, to describe those between two.
"""

import csv
import gzip
import json
import sys
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import mean, median, quantiles
from typing import Any

Json = dict[str, Any]
Samples = dict[str, list[Json]]
ROLES = ("sequencer", "proxy", "resolver", "log", "storage")
IDLE_SECONDS = 10


def within(samples: list[Json], begin: float, end: float) -> list[Json]:
    return [sample for sample in samples if begin <= sample["time"] <= end]


def describe_pings(machines: list[list[Json]]) -> str:
    times = [ms for samples in machines for it in samples for ms in it["pings"] if ms is not None]
    return f"ping p50 {median(times):.2f}, p99 {quantiles(times, n=100)[98]:.1f}"


def print_latencies(steps: list[Json]) -> None:
    offered, done = (sum(step[name] for step in steps) for name in ("offered_rate", "rate"))
    gap = max(step["longest_commit_gap_ms"] for step in steps)
    errors = sum(step["errors"] for step in steps)
    print(f"\n{offered:.0f} offered, {done:.0f} done, {errors} errors, longest gap {gap:.0f} ms")
    for kind in steps[0]["kinds"]:
        reports = [step["kinds"][kind] for step in steps if kind in step["kinds"]]
        p50, p99 = ([report[name] for report in reports] for name in ("p50_ms", "p99_ms"))
        print(f"  {kind}: p50 {median(p50):.1f}, p99 {median(p99):.1f} (worst client {max(p99):.1f})")


def print_role(name: str, machines: list[list[Json]]) -> float:
    """Returns the cores that its nodes used. A node that has restarted counts from its restart."""

    def rate(counter: str) -> float:
        def of(samples: list[Json]) -> float:
            counts = [it[counter] for it in samples if counter in it]
            steps = (b - a if b >= a else b for a, b in pairwise(counts))
            return float(sum(steps) / (samples[-1]["time"] - samples[0]["time"]))

        return mean(map(of, machines))

    print(
        f"  {len(machines):3} {name}: {rate('cpu_seconds_total'):.2f} cores"
        f" of the machine's {rate('machine_cpu_seconds'):.2f}, {rate('stolen_seconds'):.2f} stolen,"
        f" {rate('reads_total'):.0f} reads, {describe_pings(machines)}"
    )
    for counter in machines[0][-1]:
        if counter.startswith("stage_seconds_count") and (count := rate(counter)) >= 1:
            stage, seconds = counter.split('"')[1], rate(counter.replace("_count", "_sum"))
            print(f"        {stage}: {count:.0f} a second, mean {1000 * seconds / count:.1f}")
        elif counter.startswith("packets") and (count := rate(counter)) >= 100:
            print(f"        {counter} {count:.0f} a second")
    return rate("cpu_seconds_total") * len(machines)


def print_roles(samples: Samples, status: Json, begin: float, end: float) -> float:
    """Returns the cores that all nodes used."""
    roles = {
        node["address"].split(":")[0]: "+".join(it for it in node["roles"] if it in ROLES) or "spare"
        for node in status["nodes"]
    }
    by_role = defaultdict(list)
    for host, own in samples.items():
        if len(kept := within(own, begin, end)) > 1:
            by_role[roles.get(host, "without a node")].append(kept)
    return sum(print_role(*role) for role in sorted(by_role.items()))


def seconds(steps: list[Json], statuses: list[Json]) -> list[Json]:
    saves = defaultdict(list)
    for step in steps:
        for place, interval in enumerate(step["timeline"], 1):
            if save := interval["kinds"].get("save"):
                saves[round(step["started_unix_seconds"]) + place].append(save)

    def row(time: int) -> Json:
        status = min(statuses, key=lambda it: abs(it["time"] - time))["status"]
        roles = Counter(role for node in status["nodes"] for role in node["roles"])
        return {
            "second": time - min(saves) + 1,
            "saves": sum(it["count"] for it in saves[time]),
            "p50_ms": round(median(it["p50_ms"] for it in saves[time]), 1),
            "p99_ms": round(median(it["p99_ms"] for it in saves[time])),
            "worst_client_p99_ms": round(max(it["p99_ms"] for it in saves[time])),
            "generation": status["generation"],
            **{role: roles[role] for role in ROLES[1:4]},
            "nodes_down": sum(not node["up"] for node in status["nodes"]),
            "backup_lag_seconds": round((status["backup"] or {}).get("lag_seconds") or -1, 1),
        }

    return [row(time) for time in sorted(saves)]


def read(folder: Path) -> tuple[list[Json], list[Json], Samples]:
    def lines(path: Path) -> list[Json]:
        with gzip.open(path, "rt") as file:
            return [json.loads(line) for line in file if '"nodes"' in line or '"pings"' in line]

    return (
        [json.loads(path.read_text()) for path in folder.rglob("load.json")],
        lines(next(folder.rglob("status.jsonl.gz"))),
        {path.name.removesuffix(".samples.gz"): lines(path) for path in folder.rglob("*.samples.gz")},
    )


def main(folder: Path, window: list[float]) -> None:
    loads, statuses, samples = read(folder)
    print(f"{sum(load['audited'] for load in loads)} of {len(loads)} clients passed their audit")
    start = min(load["steps"][0]["started_unix_seconds"] for load in loads)
    idle = [within(own, start - IDLE_SECONDS, start - 3) for own in samples.values()]
    print(f"before the first step: {describe_pings(idle)}")
    for steps in zip(*(load["steps"] for load in loads), strict=False):
        print_latencies(list(steps))
        end = median(step["started_unix_seconds"] + len(step["timeline"]) for step in steps)
        begin = end - steps[0]["seconds"]
        if window:
            begin, end = (begin + offset for offset in window)
        first, *_, last = (it["status"] for it in within(statuses, begin, end))
        timeline = (it for step in steps for it in step["timeline"] if "save" in it["kinds"])
        low, high = window or (0, steps[0]["seconds"])
        saves = sum(it["kinds"]["save"]["count"] for it in timeline if low < it["end_seconds"] <= high)
        efficiency = saves / (high - low) / print_roles(samples, last, begin, end)
        print(f"  all machines: {describe_pings([within(it, begin, end) for it in samples.values()])}")
        recoveries = last["generation"] - first["generation"]
        print(f"  {efficiency:.0f} saves for each server CPU-second, {recoveries} recoveries")
    rows = seconds([step for load in loads for step in load["steps"]], statuses)
    with (folder / "seconds.csv").open("w") as file:
        table = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        table.writeheader()
        table.writerows(rows)


if __name__ == "__main__":
    main(Path(sys.argv[1]), [float(word) for word in sys.argv[2:]])
