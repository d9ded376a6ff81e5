#!/usr/bin/env python3
"""Prints a line of JSON every two seconds, for as long as a process lives: sample.py PID HOST HOSTS_FILE.

A line has the counters of this machine and of the process, the stages that it times if it is a node,
and ICMP round trips to the other hosts since the line before. Times are in ms, apart from `time`. It needs root.
"""

import json
import os
import random
import re
import socket
import struct
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

INTERVAL_SECONDS = 2
PINGS_APART_SECONDS = 0.2
# An echo request with no data, and its checksum.
ECHO_REQUEST = struct.pack("!BBHHH", 8, 0, 0xF7FF, 0, 0)
ICMP_TYPE_OFFSET = 20
LOST_AFTER_MS = 250
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")


def round_trip_ms(host: str) -> float:
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as peer:
        peer.settimeout(LOST_AFTER_MS / 1000)
        try:
            peer.connect((host, 0))
            began = time.perf_counter()
            peer.send(ECHO_REQUEST)
            while peer.recv(128)[ICMP_TYPE_OFFSET] != 0:
                pass
        except OSError:
            return LOST_AFTER_MS
        return round(1000 * (time.perf_counter() - began), 2)


def interface_to(host: str) -> str:
    """Only this one is counted, since a tunnel's packets also cross the interface beneath it."""
    address = int.from_bytes(socket.inet_aton(socket.gethostbyname(host)), sys.byteorder)
    routes = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
    matches = [(int(it[7], 16).bit_count(), it[0]) for it in routes if address & int(it[7], 16) == int(it[1], 16)]
    return max(matches, default=(0, "lo"))[1]


def machine(interface: str) -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, on_disk, interrupts, soft_interrupts, stolen = (TICK_MS * int(it) for it in ticks)
    links = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines())
    link = next(it for it in links if it[0] == interface)
    disks = [(it.parent / "stat").read_text().split() for it in Path("/sys/block").glob("*/device")]
    return {
        "busy": user + nice + system + interrupts + soft_interrupts,
        "idle": idle + on_disk,
        "stolen": stolen,
        "packets": int(link[2]) + int(link[10]),
        "kb_in": int(link[1]) // 1000,
        "kb_out": int(link[9]) // 1000,
        "disk_busy": sum(int(it[9]) for it in disks),
        "disk_kb_written": sum(int(it[6]) for it in disks) * 512 // 1000,
    }


def process(pid: int) -> dict[str, int] | None:
    """None once it has ended. A node's event loop is its main thread."""
    try:
        stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        ran, waited, _ = (int(it) // 10**6 for it in Path(f"/proc/{pid}/schedstat").read_text().split())
    except OSError:
        return None
    times = {"user": TICK_MS * int(stat[11]), "system": TICK_MS * int(stat[12])}
    return None if stat[0] == "Z" else {**times, "loop_ran": ran, "loop_waited": waited}


def stages() -> dict[str, int]:
    """`sum STAGE`, `count STAGE`, and the counts of early reads. Empty if no node answers."""
    figures = Counter[str]()
    with suppress(OSError), build_opener(ProxyHandler({})).open("http://127.0.0.1:9500/metrics", timeout=1) as page:
        text = page.read().decode()
        for name, value in re.findall(r"^ledgerline_(early_reads\w*)_total (\S+)$", text, re.MULTILINE):
            figures[name] = round(float(value))
        pattern = r'^ledgerline_stage_seconds_(sum|count)\{stage="(\w+)"\} (\S+)$'
        for part, stage, value in re.findall(pattern, text, re.MULTILINE):
            figures[f"{part} {stage}"] = round(float(value) * (1000 if part == "sum" else 1))
    return +figures


def main(pid: int, host: str, hosts: list[str]) -> None:
    others = [it for it in hosts if it != host]
    interface = interface_to(others[0])
    pings: list[float] = []
    while own := process(pid):
        now = time.time()
        sample = {"time": round(now, 2), "pid": pid, "counters": machine(interface) | own, "stages": stages()}
        print(json.dumps({**sample, "pings": pings}, separators=(",", ":")), flush=True)
        pings = []
        while time.time() < now + INTERVAL_SECONDS - PINGS_APART_SECONDS:
            time.sleep(PINGS_APART_SECONDS)
            pings.append(round_trip_ms(random.choice(others)))


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2], Path(sys.argv[3]).read_text().split())
