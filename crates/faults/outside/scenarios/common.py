"""What the scenarios share."""

import random
import sys

from rig import BIN, CLIENTS, between, cut, ip, lossy

ALL = {}
# Why scripts/rotate does not draw a scenario, by its function.
NOT_DRAWN = {}
SHARD_MAP = b"\xff/shards/"


def scenario(function):
    ALL[function.__name__.replace("_", "-")] = function
    return function


def needs_another_release(function):
    NOT_DRAWN[function] = "needs another release's build"
    return function


def known_issue(name):
    """Marks a scenario that can fail for that open bug of journal/bugs. The bug's fix removes the mark."""

    def mark(function):
        NOT_DRAWN[function] = f"shows the known issue {name}"
        return function

    return mark


def problems(rig):
    return {
        it.get("machine"): it.get("problem")
        for it in (rig.last or {}).get("nodes", [])
        if it.get("problem") or not it.get("up")
    }


def owners_of(db, key):
    tr = db.create_transaction()
    tr.options.set_read_system_keys()
    addresses = sys.modules["fdb"].locality.get_addresses_for_key(tr, key).wait()
    return frozenset(int(it.split(b".")[2]) for it in addresses)


def bench(rig, name, *words):
    return rig.background(name, f"{BIN}/ledgerline", "bench", *map(str, words))


def bench_ends(rig, name, process, seconds=300):
    """The benchmark checks its own answers."""
    ended = rig.wait(name, lambda: process.poll() is not None, seconds)
    text = open(f"{rig.folder}/{name}.log").read()
    rig.demand("P2" if ended else "G9", ended and process.returncode == 0, f"{name} failed: {text[-600:]}")
    process.kill()
    return text[text.find(", seed ") :].split("\n", 1)[-1]


GREY = {
    "large": lambda m: [f"{it} meta length > 1200" for it in cut(m)],  # A wrong MTU somewhere on its link.
    "large-out": lambda m: [f"ip saddr {ip(m)} meta length > 1200"],
    "large-in": lambda m: [f"ip daddr {ip(m)} meta length > 1200"],
    "large-clients": lambda m: [f"{it} meta length > 1200" for it in between(m, CLIENTS)],
    "lossy-clients": lambda m: lossy(between(m, CLIENTS), 35),
    "lossier-clients": lambda m: lossy(between(m, CLIENTS), 50),
    "lossy-to-clients": lambda m: lossy(between(m, CLIENTS)[:1], 60),
    "lossy": lambda m: lossy(cut(m), 35),
    "trickle": lambda m: [f"{it} limit rate over 20 kbytes/second" for it in cut(m)],
    "trickle-clients": lambda m: [f"{it} limit rate over 8 kbytes/second" for it in between(m, CLIENTS)],
    "no-new": lambda m: [f"{it} tcp flags syn" for it in cut(m)],
}


def flip(data):
    place = random.randrange(len(data))
    return data[:place] + bytes([data[place] ^ 1 << random.randrange(8)]) + data[place + 1 :]


# What becomes of a file's bytes, given those and another file's. None removes it.
DAMAGE = {
    "missing": lambda data, sibling: None,
    "empty": lambda data, sibling: b"",
    "halved": lambda data, sibling: data[: len(data) // 2],
    "one byte short": lambda data, sibling: data[:-1],
    "one byte long": lambda data, sibling: data + b"\0",
    "flipped": lambda data, sibling: flip(data),
    "zeroed": lambda data, sibling: bytes(len(data)),
    "another's": lambda data, sibling: sibling,
}
