#!/usr/bin/env python3
"""Sums up a run on many machines: digest.py FOLDER, with every machine's results below it."""

import gzip
import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import mean, median
from typing import Any

Json = dict[str, Any]
PIPELINE_ROLES = ("sequencer", "proxy", "resolver", "log", "storage")


def print_latencies(steps: list[Json]) -> None:
    offered, done = (sum(step[name] for step in steps) for name in ("offered_rate", "rate"))
    gap = max(step["longest_commit_gap_ms"] for step in steps)
    errors = sum(step["errors"] for step in steps)
    print(f"\n{offered:.0f} offered, {done:.0f} done, {errors} errors, longest gap {gap:.0f} ms")
    for kind in steps[0]["kinds"]:
        reports = [step["kinds"][kind] for step in steps if kind in step["kinds"]]
        p50, p99 = ([report[name] for report in reports] for name in ("p50_ms", "p99_ms"))
        print(f"  {kind}: p50 {median(p50):.1f}, p99 {median(p99):.1f} (worst client {max(p99):.1f})")


def print_cores(samples: list[Json], steps: list[Json]) -> None:
    begin = median(step["started_unix_seconds"] for step in steps)
    within = [it for it in samples if begin <= it["time"] <= begin + steps[0]["seconds"]]
    first, last = within[0], within[-1]
    before = {node["address"]: node.get("cpu_seconds") for node in first["status"]["nodes"]}
    cores: dict[str, list[float]] = defaultdict(list)
    for node in last["status"]["nodes"]:
        if node["up"] and (spent := node["cpu_seconds"] - (before.get(node["address"]) or 0)) >= 0:
            roles = "+".join(role for role in node["roles"] if role in PIPELINE_ROLES)
            cores[roles or "spare"].append(spent / (last["time"] - first["time"]))
    for roles, each in sorted(cores.items()):
        print(f"  {len(each):3} {roles}: {mean(each):.2f} cores, at most {max(each):.2f}")
    efficiency = sum(step["rate"] for step in steps) / sum(map(sum, cores.values()))
    recoveries = last["status"]["generation"] - first["status"]["generation"]
    print(f"  {efficiency:.0f} saves for each server CPU-second, {recoveries} recoveries")


folder = Path(sys.argv[1])
loads = [json.loads(path.read_text()) for path in folder.rglob("load.json")]
with gzip.open(next(folder.rglob("status.jsonl.gz")), "rt") as lines:
    statuses = [json.loads(line) for line in lines if '"nodes"' in line]
print(f"{sum(load['audited'] for load in loads)} of {len(loads)} clients passed their audit")
for same_steps in zip(*(load["steps"] for load in loads), strict=False):
    print_latencies(list(same_steps))
    print_cores(statuses, list(same_steps))
