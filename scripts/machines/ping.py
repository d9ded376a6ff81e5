#!/usr/bin/env python3
"""Prints each second's p50 and p99 of ICMP round trips, in ms: ping.py SECONDS HOST..., as root."""

import socket
import struct
import sys
import time
from itertools import cycle, islice

# An echo request with no data, and its checksum.
REQUEST = struct.pack("!BBHHH", 8, 0, 0xF7FF, 0, 0)
LOST_AFTER_SECONDS = 0.25


def round_trip_ms(host: str) -> float:
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as peer:
        peer.connect((host, 0))
        peer.settimeout(LOST_AFTER_SECONDS)
        time.sleep(0.007)
        began = time.perf_counter()
        peer.send(REQUEST)
        try:
            peer.recv(128)
        except OSError:
            return float("inf")
        return 1000 * (time.perf_counter() - began)


end, hosts = time.time() + float(sys.argv[1]), cycle(sys.argv[2:])
while time.time() < end:
    times = sorted(map(round_trip_ms, islice(hosts, 100)))
    print(f"{time.time():.0f} {times[49]:.2f} {times[98]:.2f}", flush=True)
