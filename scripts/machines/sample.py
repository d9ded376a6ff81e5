#!/usr/bin/env python3
"""Prints a line of JSON every two seconds, until stopped: sample.py HOST..., as root.

A line has this machine's counters, its node's metrics, and ICMP round trips to the hosts, in ms.
"""

import json
import random
import socket
import struct
import sys
import time
from pathlib import Path
from urllib.request import urlopen

# An echo request with no data, and its checksum.
REQUEST = struct.pack("!BBHHH", 8, 0, 0xF7FF, 0, 0)
TYPE_OFFSET = 20
LOST_AFTER_SECONDS = 0.25
METRICS = ("_total", "stage_seconds_sum", "stage_seconds_count", "busy_ratio")


def round_trip_ms(host: str) -> float | None:
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as peer:
        peer.connect((host, 0))
        peer.settimeout(LOST_AFTER_SECONDS)
        time.sleep(0.1)
        began = time.perf_counter()
        try:
            peer.send(REQUEST)
            while peer.recv(128)[TYPE_OFFSET] != 0:
                pass
        except OSError:
            return None
        return round(1000 * (time.perf_counter() - began), 2)


def metrics() -> dict[str, float]:
    try:
        with urlopen("http://127.0.0.1:9500/metrics", timeout=1) as page:
            lines = [line.rpartition(" ") for line in page.read().decode().splitlines()]
    except OSError:
        return {}
    return {
        name.removeprefix("ledgerline_"): round(float(value), 2)
        for name, _, value in lines
        if name.startswith("ledgerline_") and any(part in name for part in METRICS)
    }


def counters() -> dict[str, float]:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, _idle, _waiting, interrupts, soft_interrupts, stolen = ticks
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    tcp = dict(zip(names, values, strict=True))
    interfaces = (line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {
        "machine_cpu_seconds": (user + nice + system + interrupts + soft_interrupts) / 100,
        "stolen_seconds": stolen / 100,
        **{f"packets {it[0]}": int(it[2]) + int(it[10]) for it in interfaces},
        "retransmissions": int(tcp["RetransSegs"]),
    }


while True:
    now, pings = time.time(), []
    sample = {"time": round(now, 2), **counters(), **metrics()}
    while time.time() < now + 2:
        pings.append(round_trip_ms(random.choice(sys.argv[1:])))
    print(json.dumps({**sample, "pings": pings}), flush=True)
