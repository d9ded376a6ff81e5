#!/usr/bin/env python3
"""Prints a table of the skeleton's steps: tabulate.py [-v] FOLDER..., with every skeleton.jsonl below each.

Times are ms, for the median node of a role. With -v, each role's figures follow each step.
"""

import json
import sys
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import median
from typing import Any

Rows = list[dict[str, Any]]
ROLES = ("seq", "order", "resolver", "proxy", "log", "relay", "storage", "client")
CLIENT_TIMES = ("save", "sync", "grv", "read", "commit")
TROUBLES = ("shed", "stuck", "missing", "unsent", "unpadded")
COUNTS = ("rounds", "cut_off", "writes", "reads", "reread", "hedges", "parked", "retrans", "shed")


def read(folder: Path) -> dict[int, dict[str, Rows]]:
    """By step and role. A process that was stopped may have left half a line."""
    steps: dict[int, dict[str, Rows]] = defaultdict(lambda: defaultdict(list))
    for path in folder.rglob("skeleton*.jsonl"):
        for line in path.read_text().splitlines():
            with suppress(ValueError):
                row = json.loads(line)
                steps[row["step"]][row["role"]].append(row)
    return steps


def column(rows: Rows, name: str) -> list[float]:
    return [row[name] for row in rows if name in row] or [0]


def percentiles(rows: Rows, name: str) -> str:
    times = [row[f"t_{name}"] for row in rows if f"t_{name}" in row]
    return f"{median(it[0] for it in times):.1f}/{median(it[2] for it in times):.0f}" if times else "-"


def worst_median(rows: Rows, name: str) -> float:
    return float(max((row[f"t_{name}"][0] for row in rows if f"t_{name}" in row), default=0))


def kilopackets(rows: Rows) -> list[float]:
    return [(row["p_in"] + row["p_out"]) / 1000 for row in rows] or [0]


def print_role(role: str, rows: Rows) -> None:
    def both(values: list[float]) -> str:
        return f"{median(values):.2f}(max {max(values):.2f})"

    times = sorted({name[2:] for row in rows for name in row if name.startswith("t_")})
    print(
        f"      {len(rows):3} {role:8} cpu={median(column(rows, 'cpu')):.2f}",
        f"machine={both(column(rows, 'mcpu'))}/{median(column(rows, 'cores')):.0f}",
        f"steal={both(column(rows, 'steal'))} kpps={both(kilopackets(rows))}",
        f"MB/s={median(column(rows, 'mb_in')):.0f}in,{median(column(rows, 'mb_out')):.0f}out",
        f"worstping={worst_median(rows, 'ping'):.1f}",
        *(f"{name}={percentiles(rows, name)}" for name in times),
        *(f"{name}={count:.0f}" for name in COUNTS if (count := median(column(rows, name)))),
    )


def print_step(number: int, by_role: dict[str, Rows], is_verbose: bool) -> None:
    rows, clients = [row for each in by_role.values() for row in each], by_role["client"]
    step, rate = next(((row["cfg"], row["rate"]) for row in rows if "cfg" in row), ("?", 0))
    name = dict(pair.split("=") for pair in step.split(",") if "=" in pair).get("name", step)
    print(
        f"{number:2} {name[:34]:34} {rate / 1000:5.0f} {sum(column(clients, 'saves')) / 1000:5.0f}",
        f"{worst_median(clients, 'save'):5.0f}",
        *(f"{percentiles(clients, it):>10}" for it in CLIENT_TIMES),
        *(f"{percentiles(by_role[it], 'ping'):>8}" for it in ("storage", "seq")),
        *(f"{median(kilopackets(by_role[it])):4.0f}" for it in ROLES),
        *(it for it in TROUBLES if any(column(rows, it))),
    )
    if is_verbose:
        print("     ", step)
        for role in filter(by_role.get, ROLES):
            print_role(role, by_role[role])


for folder in (word for word in sys.argv[1:] if word != "-v"):
    print(f"{folder}: the worst client's save p50, the median client's p50/p99, and thousands of packets a second")
    print(
        f"{'#':>2} {'step':34} offer  done worst",
        *(f"{it:>10}" for it in CLIENT_TIMES),
        f"{'ping':>8} {'seqping':>8}",
        *(f"{it[:4]:>4}" for it in ROLES),
    )
    for number, by_role in sorted(read(Path(folder)).items()):
        print_step(number, by_role, "-v" in sys.argv)
