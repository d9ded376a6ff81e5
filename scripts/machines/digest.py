#!/usr/bin/env python3
"""Prints where the time went in a run on many machines, as Markdown for the journal.

Also writes FOLDER/seconds.csv. Latencies are those of the median client, unless they say otherwise.
"""

import csv
import math
import re
from argparse import ArgumentParser
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import median

from records import Json, Run, Step, Usage, first_second

ROUND_TRIPS_A_SAVE = 5.5
TIMELINE_COLUMNS = 30
NOT_SERVERS = ("client", "sink")


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values) or [math.nan]
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def spread(values: Sequence[float]) -> list[float]:
    return [quantile(values, share) for share in (0.5, 0.9, 1)]


def ratio(part: float, whole: float) -> float:
    return part / whole if whole else math.nan


def show(value: object) -> str:
    if not isinstance(value, float):
        return str(value)
    return "-" if math.isnan(value) else f"{value:,.0f}" if value >= 20 or value.is_integer() else f"{value:.1f}"


def print_table(headings: Sequence[object], rows: Iterable[Sequence[object]]) -> None:
    print("\n|", " | ".join(map(show, headings)), "|\n" + "|---" * len(headings) + "|")
    for row in rows:
        print("|", " | ".join(map(show, row)), "|")


def figures(step: Step, kind: str, name: str) -> list[float]:
    return [float(it["kinds"][kind][name]) for it in step.reports.values() if kind in it["kinds"]]


def total(machines: Iterable[Usage], *names: str) -> int:
    return sum(it.counters[name] for it in machines for name in names)


def per_second(machines: Sequence[Usage], *names: str) -> float:
    """For one of these machines."""
    return ratio(total(machines, *names), sum(it.seconds for it in machines))


def cores(machines: Iterable[Usage]) -> float:
    return sum(per_second([it], "user", "system") * it.part for it in machines) / 1000


def share(machines: Sequence[Usage], name: str) -> float:
    """Of their processors' time, in percent."""
    return 100 * ratio(total(machines, name), total(machines, "busy", "idle", "stolen"))


def stage_means(machines: Iterable[Usage], stage: str) -> list[float]:
    return [it.stages[f"sum {stage}"] / count for it in machines if (count := it.stages[f"count {stage}"])]


def count_a_second(machines: Iterable[Usage], name: str) -> float:
    return sum(it.stages[name] / it.seconds * it.part for it in machines)


def recoveries_within(run: Run, begin: float, end: float) -> list[Json]:
    return [it for it in run.recoveries() if begin <= it["time"] <= end]


def print_overview(run: Run) -> None:
    reports = run.load_reports()
    print(
        f"{len(run.samples)} machines. {sum(it['audited'] for it in reports)} of {len(run.clients)} clients passed their audit."
    )
    for failure, count in Counter(it["failure"] for it in reports if it["failure"]).items():
        print(f"**{count} failed: {failure}**")
    half, most, last = map(show, spread([it["load_seconds"] for it in reports]))
    print(f"Half had loaded their data after {half} s, 90% after {most}, and the last after {last}.")
    print_table(
        [
            "step",
            "seconds",
            "saves a second, offered",
            "done",
            "save p50, ms",
            "p99",
            "attempts",
            "errors",
            "longest gap, ms",
            "recoveries",
        ],
        (
            [
                number,
                step.end - step.begin,
                *map(step.total, ("offered_rate", "rate")),
                *(quantile(figures(step, "save", name), 0.5) for name in ("p50_ms", "p99_ms")),
                f"{quantile(figures(step, 'save', 'attempts_each'), 0.5):.2f}",
                step.total("errors"),
                quantile((it["longest_commit_gap_ms"] or 0 for it in step.reports.values()), 0.5),
                len(recoveries_within(run, step.begin, step.end)),
            ]
            for number, step in enumerate(run.steps())
        ),
    )
    causes = Counter(re.sub(r"\S+:\d+", "a node", it["reason"]) for it in run.recoveries())
    print_table(["recoveries in the whole run", causes.total()], causes.most_common())


def print_latencies(step: Step, kind: str) -> None:
    waits = [it["waits_ms"][kind] for it in step.reports.values() if kind in it["waits_ms"]]
    rows: list[list[object]] = []
    for place, name in enumerate(waits[0]["waits"] if waits else []):
        typical, slowest = ([it[part][place] for it in waits] for part in ("median", "slowest_percent"))
        if max(typical) >= 0.5 or median(slowest) >= 0.5:
            rows.append([name, *spread(typical), median(slowest)])
    rows.append([f"**a typical {kind}**", *spread(figures(step, kind, "p50_ms")), ""])
    rows.append(["the slowest 1% begin at", *spread(figures(step, kind, "p99_ms")), ""])
    print_table(
        [f"a {kind}, ms", "half of the clients", "90%", "the last", "the slowest 1% of the median client"], rows
    )


def print_stages(usage: Sequence[Usage]) -> None:
    names = sorted({name.removeprefix("count ") for it in usage for name in it.stages if name.startswith("count ")})
    print_table(
        ["stage's mean, ms", "half of the nodes", "90%", "the last", "times a second"],
        (
            [
                name,
                *spread(stage_means(usage, name)),
                count_a_second(usage, f"count {name}"),
            ]
            for name in names
        ),
    )


def print_machines(usage: Sequence[Usage]) -> None:
    def row(role: str) -> list[object]:
        own = [it for it in usage if it.role == role]
        computing, pings = share(own, "user"), [ms for it in own for ms in it.pings]
        shares = computing, share(own, "busy") - computing, share(own, "stolen"), share(own, "idle")
        loops = [per_second([it], "loop_ran") / 10 for it in own]
        return [
            f"{round(sum(it.part for it in own)) or '<1'} {role}",
            *(f"{percent:.0f}%" for percent in (*shares, per_second(own, "disk_busy") / 10)),
            "" if role in NOT_SERVERS else f"{median(loops):.0f}%; {max(loops):.0f}%",
            per_second(own, "packets"),
            "; ".join(show(per_second(own, name) / 1000) for name in ("kb_in", "kb_out", "disk_kb_written")),
            f"{show(quantile(pings, 0.5))}; {show(quantile(pings, 0.99))}",
        ]

    headings = [
        "share of the machine",
        "computing",
        "sending: the kernel, and all else",
        "withheld",
        "idle",
        "disk busy",
    ]
    headings += ["event loop: median; busiest", "packets a second", "MB/s in; out; to disk", "ping p50; p99"]
    print_table(headings, map(row, sorted({it.role for it in usage})))


def print_costs(usage: Sequence[Usage], saves: float) -> None:
    sequencer = [it for it in usage if "sequencer" in it.role.split("+")]
    size_in, size_out = (ratio(1000 * per_second(sequencer, name), saves) for name in ("kb_in", "kb_out"))
    roles = " or ".join(sorted({it.role for it in sequencer}))
    print(
        f"\nFor each save, the sequencer's machine ({roles}) received **{show(size_in)} bytes** and sent **{show(size_out)}**,",
        end=" ",
    )
    print(f"in **{ratio(per_second(sequencer, 'packets'), saves):.3f} packets**.")
    servers, clients = [it for it in usage if it.role not in NOT_SERVERS], [it for it in usage if it.role == "client"]
    server, client = (show(ratio(1e6 * cores(it), saves)) for it in (servers, clients))
    print(f"A save took {server} µs of the nodes' CPU, and {client} of the clients'.")
    early, proven = (count_a_second(usage, name) for name in ("early_reads", "early_reads_proven"))
    print(f"Of {show(ratio(early, saves))} early reads a save, {show(100 * ratio(proven, early))}% were proven.")


def print_last(step: Step, usage: Sequence[Usage]) -> None:
    """The slowest clients, and each role's machines that stand out, beside the role's median."""

    def row(it: Usage, why: str) -> list[object]:
        def beside(figure: list[float], own: float) -> str:
            return f"{show(own)} ({show(quantile(figure, 0.5))})"

        peers = [other for other in usage if other.role == it.role]
        return [
            f"{it.role}: {it.host}",
            why,
            beside([share([peer], "stolen") for peer in peers], share([it], "stolen")),
            *(
                beside([per_second([peer], name) / unit for peer in peers], per_second([it], name) / unit)
                for name, unit in scales
            ),
            beside([quantile(peer.pings, 0.5) for peer in peers], quantile(it.pings, 0.5)),
        ]

    scales = (("loop_ran", 10), ("loop_waited", 10), ("disk_busy", 10), ("packets", 1))
    medians = {host: it["kinds"]["save"]["p50_ms"] for host, it in step.reports.items() if "save" in it["kinds"]}
    clients = sorted((it for it in usage if it.host in medians), key=lambda it: -medians[it.host])
    rows = [row(it, f"save p50 {medians[it.host]:.0f} ms") for it in clients[:3]]
    for role in sorted({it.role for it in usage} - {"spare", *NOT_SERVERS}):
        own = [it for it in usage if it.role == role]
        busiest = max(own, key=lambda it: per_second([it], "loop_ran"))
        starved = max(own, key=lambda it: share([it], "stolen"))
        rows += [row(busiest, "the busiest")] if len(own) > 1 else []
        rows += (
            [row(starved, "the most withheld")] if starved is not busiest and share([starved], "stolen") >= 1 else []
        )
    headings = [
        "why the last were last (and the role's median)",
        "",
        "withheld, %",
        "loop ran, %",
        "waited for a core, %",
    ]
    print_table([*headings, "disk busy, %", "packets a second", "ping"], rows)


def print_events(run: Run, step: Step, begin: float, end: float) -> None:
    statuses = run.statuses_within(begin, end)
    backups: list[Json] = [it["backup"] or {"lag_seconds": None} for it in statuses]
    lags = [it["lag_seconds"] for it in backups]
    backup = "could not always restore" if None in lags else f"was at most {max(lags):.1f} s behind"
    print(f"\n- The backup {backup}. Up to {max(it['shards_moving'] for it in statuses)} shards were moving.")
    for cause, count in Counter(it["limited_by"] for it in statuses if it["limited_by"]).most_common(3):
        print(f"- In {count} of {len(statuses)} looks, `status` said: {cause}.")
    for recovery in recoveries_within(run, begin, end):
        print(f"- A recovery at {recovery['time'] - step.begin:.1f} s: {recovery['reason']}.")


def each_second(run: Run, step: Step) -> list[Json]:
    saves = defaultdict(list)
    for report in step.reports.values():
        late = first_second(report) - step.begin
        for interval in report["timeline"]:
            saves[round(late + interval["end_seconds"])].append(interval["kinds"].get("save"))

    def row(second: int) -> Json:
        status, ended = run.status_at(step.begin + second), list(filter(None, saves[second]))
        roles = Counter(role for own in status["roles"].values() for role in own)
        return {
            "second": second,
            "saves": sum(it["count"] for it in ended),
            **{name: round(quantile((it[name] for it in ended), 0.5), 1) for name in ("p50_ms", "p99_ms")},
            "worst_client_p99_ms": round(quantile((it["p99_ms"] for it in ended), 1), 1),
            "generation": status["generation"],
            **{role: roles[role] for role in ("proxy", "resolver", "log")},
            "nodes_down": status["nodes_down"],
            "backup_lag_seconds": (status["backup"] or {}).get("lag_seconds"),
        }

    return [row(second) for second in range(1, round(step.end - step.begin) + 1)]


def print_timeline(seconds: Sequence[Json]) -> None:
    """Where a column stands for several seconds, it has the worst of each figure."""
    width = math.ceil(len(seconds) / TIMELINE_COLUMNS) or 1
    columns = [seconds[at : at + width] for at in range(0, len(seconds), width)]
    print_table(
        ["the worst second up to", *(it[-1]["second"] for it in columns)],
        [
            ["saves, thousands", *(min(it["saves"] for it in column) / 1000 for column in columns)],
            *([name[:3], *(max(it[name] for it in column) for column in columns)] for name in ("p50_ms", "p99_ms")),
        ],
    )


def print_step(run: Run, number: int, step: Step, window: Sequence[float]) -> None:
    low, high = window or (0, step.end - step.begin)
    begin, end = step.begin + low, min(step.end, step.begin + high)
    seconds = [it for it in each_second(run, step) if low < it["second"] <= high]
    usage, saves = run.usage(begin, end), ratio(sum(it["saves"] for it in seconds), len(seconds))
    print(f"\n### Step {number}: {step.total('offered_rate'):,.0f} offered, {step.total('rate'):,.0f} done\n")
    ping, sync = quantile(run.idle_pings(), 0.5), quantile(stage_means(usage, "log_sync"), 0.5)
    limit = show(ROUND_TRIPS_A_SAVE * ping + sync)
    print(
        f"**The limit** is {limit} ms: {ROUND_TRIPS_A_SAVE} round trips at an idle ping of {ping:.2f} ms, and a sync of {show(sync)}."
    )
    for kind in ("save", "sync"):
        print_latencies(step, kind)
    if end > begin:
        print_stages(usage)
        print_machines(usage)
        print_costs(usage, saves)
        print_last(step, usage)
        print_events(run, step, begin, end)
        print_timeline(seconds)


def main() -> None:
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="has every machine's results somewhere below it")
    parser.add_argument(
        "window", nargs="*", type=float, metavar="FROM TO", help="only these seconds, for all but the clients' tables"
    )
    parser.add_argument("--step", type=int, action="append", help="only this step, counted from 0")
    arguments = parser.parse_args()
    run = Run(arguments.folder)
    if len(arguments.window) not in (0, 2):
        parser.error("FROM needs TO")
    if not run.statuses or not run.clients:
        parser.error(f"{arguments.folder} lacks the results of the clients, or of the machine that recorded the status")
    print_overview(run)
    for number, step in enumerate(run.steps()):
        if number in (arguments.step or [number]):
            print_step(run, number, step, arguments.window)
    rows = [{"step": number, **row} for number, step in enumerate(run.steps()) for row in each_second(run, step)]
    with (arguments.folder / "seconds.csv").open("w") as file:
        table = csv.DictWriter(file, list(rows[0]) if rows else [], lineterminator="\n")
        table.writeheader()
        table.writerows(rows)


if __name__ == "__main__":
    main()
