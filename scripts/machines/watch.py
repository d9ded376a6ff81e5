#!/usr/bin/env python3
"""Prints the gist of `ledgerline status` about once a second, for as long as a process lives: watch.py PID.

To keep the record small, a line has only the roles that have changed and the recoveries that are new.
"""

import json
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

KEPT = ("generation", "limited_by", "shards_moving", "moved_bytes_per_second", "backup")


def status() -> Any:
    try:
        return json.loads(
            subprocess.run(["ledgerline", "status", "--json"], capture_output=True, check=False, timeout=10).stdout
        )
    except (ValueError, subprocess.TimeoutExpired):
        return None


def main(pid: str) -> None:
    roles: dict[str, list[str]] = {}
    generations: set[int] = set()
    while Path("/proc", pid).exists():
        time.sleep(1)
        # Without a controller, it knows no roles.
        if not (latest := status()) or not any(node["roles"] for node in latest["nodes"]):
            continue
        now = time.time()
        present = {node["address"].rpartition(":")[0]: node["roles"] for node in latest["nodes"]}
        new = [it for it in latest["recoveries"] if it["generation"] not in generations]
        line = {
            "time": round(now, 1),
            **{name: latest[name] for name in KEPT},
            "nodes_down": sum(not node["up"] for node in latest["nodes"]),
            "roles": {host: own for host, own in present.items() if roles.get(host) != own},
            "recoveries": [{**it, "time": round(now - it["age_seconds"], 1)} for it in new],
        }
        print(json.dumps(line, separators=(",", ":")), flush=True)
        roles = present
        generations.update(it["generation"] for it in new)


if __name__ == "__main__":
    main(sys.argv[1])
