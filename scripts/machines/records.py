"""What the machines of one run have recorded, as `run pack` leaves it."""

import json
import lzma
from bisect import bisect_right
from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import dataclass, field, replace
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

Json = dict[str, Any]
# These do next to nothing for a transaction.
MINOR_ROLES = ("coordinator", "controller", "distributor")


@dataclass
class Step:
    """One rate, with each client's report by its host."""

    reports: dict[str, Json]
    begin: float
    end: float

    def total(self, name: str) -> float:
        return float(sum(report[name] for report in self.reports.values()))


@dataclass
class Usage:
    """What one machine used while it had one set of roles."""

    host: str
    role: str
    seconds: float = 0
    # Of all the time for which the machine has samples.
    part: float = 1
    counters: Counter[str] = field(default_factory=Counter)
    stages: Counter[str] = field(default_factory=Counter)
    pings: list[float] = field(default_factory=list)


def read_lines(path: Path) -> list[Json]:
    """A process that was killed may have left half a line."""
    lines = []
    for line in lzma.decompress(path.read_bytes()).splitlines():
        with suppress(ValueError):
            lines.append(json.loads(line))
    return lines


class Run:
    def __init__(self, folder: Path) -> None:
        def read(name: str) -> dict[str, list[Json]]:
            # Of several copies of one machine's results, the longest is the latest.
            paths = sorted(folder.rglob(f"{name}.jsonl.xz"), key=lambda path: path.stat().st_size)
            return {host: read_lines(path) for host, path in {it.parent.name: it for it in paths}.items()}

        self.samples, self.clients = read("samples"), read("load")
        self.statuses = sorted((it for own in read("status").values() for it in own), key=lambda it: it["time"])
        self.times = [status["time"] for status in self.statuses]
        roles: dict[str, list[str]] = {}
        for status in self.statuses:
            roles = status["roles"] = roles | status["roles"] if status["roles"] else roles

    def load_reports(self) -> list[Json]:
        """Each client's latest report on the whole run."""
        reports = ([it for it in lines if "audited" in it] for lines in self.clients.values())
        return [own[-1] for own in reports if own]

    def steps(self) -> list[Step]:
        """A client that is behind begins its next step late, so a step's times are the median client's."""
        each = {host: [it for it in lines if "offered_rate" in it] for host, lines in self.clients.items()}
        steps = []
        for number in range(max(map(len, each.values()), default=0)):
            reports = {host: own[number] for host, own in each.items() if number < len(own)}
            begin = median(first_second(it) for it in reports.values())
            steps.append(Step(reports, begin, begin + median(it["seconds"] for it in reports.values())))
        return steps

    def status_at(self, time: float) -> Json:
        return self.statuses[max(0, bisect_right(self.times, time) - 1)]

    def statuses_within(self, begin: float, end: float) -> list[Json]:
        return [it for it in self.statuses if begin <= it["time"] <= end] or [self.status_at(end)]

    def recoveries(self) -> list[Json]:
        """Every generation after the first that was seen. A controller that died may have taken a reason with it."""
        known: dict[int, Json] = {}
        for before, status in pairwise(self.statuses):
            for generation in range(before["generation"] + 1, status["generation"] + 1):
                known.setdefault(
                    generation, {"generation": generation, "time": status["time"], "reason": "not recorded"}
                )
            known |= {it["generation"]: it for it in status["recoveries"] if it["generation"] in known}
        return list(known.values())

    def role_at(self, host: str, time: float) -> str:
        if (roles := self.status_at(time)["roles"].get(host)) is None:
            return "client" if host in self.clients else "sink"
        return "+".join(it for it in roles if it not in MINOR_ROLES) or "spare"

    def usage(self, begin: float, end: float) -> list[Usage]:
        """The time between two samples counts for the roles that the machine had in the middle of it."""
        all_usage: dict[tuple[str, str], Usage] = {}
        for host, samples in self.samples.items():
            for first, last in pairwise(samples):
                middle = (first["time"] + last["time"]) / 2
                if begin <= middle <= end and first["pid"] == last["pid"]:
                    role = self.role_at(host, middle)
                    usage = all_usage.setdefault((host, role), Usage(host, role))
                    usage.seconds += last["time"] - first["time"]
                    usage.pings += last["pings"]
                    usage.counters += Counter(last["counters"]) - Counter(first["counters"])
                    if first["stages"]:
                        usage.stages += Counter(last["stages"]) - Counter(first["stages"])
        sampled: dict[str, float] = defaultdict(float)
        for usage in all_usage.values():
            sampled[usage.host] += usage.seconds
        return [replace(it, part=it.seconds / sampled[it.host]) for it in all_usage.values()]

    def idle_pings(self) -> list[float]:
        """Those from outside the load and the steps."""
        started = [own[0]["time"] for host, own in self.samples.items() if own and host in self.clients]
        load_seconds = max((it["load_seconds"] for it in self.load_reports()), default=0)
        busy = [(min(started, default=0), max(started, default=0) + load_seconds)]
        busy += [(step.begin, step.end) for step in self.steps()]
        samples = (it for own in self.samples.values() for it in own)
        return [ms for it in samples if not any(a <= it["time"] <= b + 2 for a, b in busy) for ms in it["pings"]]


def first_second(report: Json) -> float:
    """When a client's step began to count, after any warm-up."""
    warm_up = sum(interval["end_seconds"] <= 0 for interval in report["timeline"])
    return float(report["started_unix_seconds"] + warm_up)
