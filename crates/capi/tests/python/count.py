"""Adds to a counter from many threads until its input ends, then checks that each add counted once.

On FoundationDB this can overcount when a commit's answer is lost, because the retry loop retries error 1021.
For each line of input it prints one line, once it has made another hundred commits.
"""

import struct
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import fdb

fdb.api_version(730)
db = fdb.open()
acknowledged, stop = [0] * 16, threading.Event()


def count(index):
    while not stop.is_set():
        db.add(b"counter", struct.pack("<q", 1))
        acknowledged[index] += 1


with ThreadPoolExecutor(len(acknowledged)) as pool:
    counters = pool.map(count, range(len(acknowledged)))
    for _ in sys.stdin:
        goal = sum(acknowledged) + 100
        while sum(acknowledged) < goal:
            time.sleep(0.01)
        print(goal, flush=True)
    stop.set()
    list(counters)  # Raises any error that a thread met.

[counted] = struct.unpack("<q", db[b"counter"])
assert counted == sum(acknowledged), f"counted {counted}, acknowledged {sum(acknowledged)}"
