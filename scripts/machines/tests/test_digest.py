"""The digest of a made-up run, whose figures can be worked out by hand."""

import json
import lzma
import subprocess
import tempfile
import unittest
from collections.abc import Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]
DIGEST = Path(__file__).parent.parent / "digest.py"
# In each second, on two cores.
SPARE = {"busy": 20, "idle": 1980, "user": 10, "system": 10}
SEQUENCER = {"busy": 1200, "idle": 600, "stolen": 200, "user": 200, "system": 280, "loop_ran": 400}
SEQUENCER |= {"packets": 500, "kb_in": 800, "kb_out": 40}


def samples(sequencer_from: int, sequencer_until: int, restart: int = 0) -> list[Json]:
    """The step lasts from 100 to 120."""
    lines: list[Json] = []
    counters: dict[str, int] = {}
    for time in range(50, 124, 2):
        counters = {} if time == restart else counters
        stages = {"sum log_sync": 3 * time, "count log_sync": 2 * time}
        pings = [9.0 if 100 < time <= 120 else 2.0]
        lines.append(
            {"time": time, "pid": int(time >= restart), "counters": counters, "stages": stages, "pings": pings}
        )
        rates = SEQUENCER if sequencer_from <= time < sequencer_until else SPARE
        counters = {name: counters.get(name, 0) + 2 * rates.get(name, 0) for name in SEQUENCER}
    return lines


def status(time: int, generation: int, roles: Json, reasons: Sequence[str] = ()) -> Json:
    recoveries = [{"generation": generation, "time": time, "reason": it} for it in reasons]
    rest = {"limited_by": None, "shards_moving": 0, "backup": {"lag_seconds": 2.0}, "nodes_down": 0}
    return {"time": time, "generation": generation, "roles": roles, "recoveries": recoveries, **rest}


def client(p50_ms: float, is_audited: bool) -> list[Json]:
    kinds = {"save": {"count": 500, "p50_ms": p50_ms, "p99_ms": 3 * p50_ms, "attempts_each": 1.0}}
    waits = {"waits": ["version", "commit"], "median": [10.0, p50_ms - 10], "slowest_percent": [20.0, 70.0]}
    step = {"offered_rate": 600.0, "rate": 500.0, "errors": 0, "longest_commit_gap_ms": 7, "kinds": kinds}
    step |= {"started_unix_seconds": 100.0, "seconds": 20.0, "waits_ms": {"save": waits}}
    step |= {"timeline": [{"end_seconds": second, "kinds": kinds} for second in range(1, 21)]}
    failure = None if is_audited else "WRONG ANSWER"
    return [step, {"audited": is_audited, "failure": failure, "load_seconds": 5.0}]


def digest(*arguments: str) -> str:
    statuses = [
        status(60, 1, {"a": ["controller", "sequencer"], "b": []}, ["the founding"]),
        status(110, 2, {"a": [], "b": ["sequencer"]}, ["a:4500 is silent"]),
        status(115, 3, {}),
    ]
    files = {
        "a/samples": samples(0, 110, restart=114),
        "b/samples": samples(110, 200),
        "b/status": statuses,
        "c/load": client(30.0, is_audited=True),
        "d/load": client(50.0, is_audited=False),
    }
    with tempfile.TemporaryDirectory() as folder:
        for name, lines in files.items():
            path = Path(folder, f"{name}.jsonl.xz")
            path.parent.mkdir(exist_ok=True)
            text = "".join(json.dumps(line) + "\n" for line in lines) + '{"time": 12'
            path.write_bytes(lzma.compress(text.encode()))
        return subprocess.check_output([DIGEST, folder, *arguments], text=True)


class Digest(unittest.TestCase):
    def test_clients_are_summed_and_a_failed_audit_is_named(self) -> None:
        text = digest()
        self.assertIn("1 of 2 clients passed their audit.\n**1 failed: WRONG ANSWER**", text)
        self.assertIn("| 0 | 20 | 1,200 | 1,000 | 50 | 150 | 1.00 | 0 | 7 | 2 |", text)
        self.assertIn("| commit | 40 | 40 | 40 | 70 |", text)

    def test_the_limit_has_only_idle_pings(self) -> None:
        self.assertIn("**The limit** is 12.5 ms", digest())

    def test_the_sequencer_is_followed_from_one_machine_to_another(self) -> None:
        text = digest()
        self.assertIn("| 1 sequencer | 10% | 50% | 10% | 30% | 0% | 40%; 40% | 500 | 0.8; 0.0; 0 | 9; 9 |", text)
        self.assertIn("received **800 bytes** and sent **40**, in **0.500 packets**", text)

    def test_every_recovery_counts_even_without_a_reason(self) -> None:
        self.assertIn(
            "| recoveries in the whole run | 2 |\n|---|---|\n| a node is silent | 1 |\n| not recorded | 1 |", digest()
        )

    def test_a_window_leaves_out_the_rest_of_the_step(self) -> None:
        text = digest("0", "8")
        self.assertIn("A save took 500 µs of the nodes' CPU", text)
        self.assertNotIn("A recovery at", text)
        self.assertIn("A recovery at 10.0 s: a:4500 is silent.", digest("8", "20"))


if __name__ == "__main__":
    unittest.main()
