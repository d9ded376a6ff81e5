"""Data folders that are hidden, swapped or thought lost, and then turn up again."""

import json
import os
import random
import re
import shutil
import signal
from time import sleep
from typing import Any

import model
from rig import Rig, ip

from .common import SHARD_MAP, owners_of, scenario
from .programs import contents


def five_for_the_pipeline_and_six_that_store(folder: str, clients: int) -> Rig:
    classes = {m: "pipeline" if m < 5 else "storage" for m in range(11)}
    return Rig(folder, 11, tuning="--shard-size 256KiB --replace-after 10s", classes=classes, clients=clients)


def team_without_the_shard_map(db: Any, keys: list[bytes]) -> frozenset[int]:
    return random.choice(list({owners_of(db, key) for key in keys} - {owners_of(db, SHARD_MAP)}))


@scenario
def unmounted(folder: str, away: int = 50, hidden: tuple[str, ...] = ("data", "data/storage")) -> Rig:
    """Under load, all owners of a shard run without their volumes, and then with them. Nothing is lost (D24, X34)."""
    rig = five_for_the_pipeline_and_six_that_store(folder, clients=2)
    db = rig.database()
    for part in hidden:
        rig.settle()
        victims = team_without_the_shard_map(db, [model.key(n) for n in range(0, model.KEYS, 50)])
        rig.kill(*victims)
        for m in victims:
            os.rename(f"{rig.disk(m)}/{part}", f"{rig.disk(m)}/volume")
        rig.start(*victims)
        with rig.window(f"{sorted(victims)} run without {part}", unhealthy=True, gap={"X11": 10}):
            sleep(away)
        status = rig.status()
        rig.demand("X11", not status["available"], "status calls the cluster available")
        rig.demand("O22", '"stranded_shards": 0' not in json.dumps(status), "status names no stranded shard")
        rig.kill(*victims)
        for m in victims:
            shutil.rmtree(f"{rig.disk(m)}/{part}")
            os.rename(f"{rig.disk(m)}/volume", f"{rig.disk(m)}/{part}")
        rig.start(*victims)
        rig.settle("D24")
        sleep(10)
    return rig


@scenario
def swapped_stores(folder: str) -> Rig:
    """Under load, two nodes get each other's stores, and then keep copies of them. Neither is served or erased (X30, D23)."""
    rig = Rig(folder, 6, clients=2)
    pair = random.sample(rig.machines, 2)
    stores = [f"{rig.disk(m)}/data/storage/live" for m in pair]

    def swap() -> None:
        shutil.move(stores[0], f"{folder}/carried")
        shutil.move(stores[1], stores[0])
        shutil.move(f"{folder}/carried", stores[1])

    with rig.window(f"{pair} have each other's stores", gap={"G1": 10}):
        rig.kill(*pair)
        swap()
        before = [contents(store) for store in stores]
        rig.start(*pair)
        for m in pair:
            rig.demand("X30", rig.nodes.pop(m).wait(30) == 1, f"node {m} did not refuse another's store")
        rig.demand("X30", before == [contents(store) for store in stores], "a store that was refused has changed")
        swap()

    # Each node rebuilds, beside copies of both stores under names that a node gives its own folders.
    copies = []
    for own, other in stores, stores[::-1]:
        for store, name in (own, "quarantine-2"), (other, "quarantine"), (own, "quarantine.2"):
            copies.append(shutil.copytree(store, f"{os.path.dirname(own)}/{name}"))
    before = [contents(copy) for copy in copies]
    for store in stores:
        shutil.rmtree(store)
    with rig.window(f"{pair} rebuild beside copies", gap={"G1": 10}):
        rig.start(*pair)
        rig.settle("D23")
        sleep(30)
    changed = [copy for copy, files in zip(copies, before) if contents(copy) != files]
    rig.demand("D23", not changed, f"an operator's copies were changed or erased: {changed}")
    return rig


@scenario
def salvage(folder: str) -> Rig:
    """A shard's owners are frozen, then off, and written off. They return, and their rows can be loaded (X35, X36)."""
    rig = five_for_the_pipeline_and_six_that_store(folder, clients=0)
    db, rows = rig.database(), {b"row/%04d" % n: os.urandom(10_000) for n in range(1000)}
    for key, value in rows.items():
        db[key] = value
    sleep(15)
    rig.settle()
    victims = team_without_the_shard_map(db, list(rows)[::10])
    lost = {key for key in rows if owners_of(db, key) == victims}
    for m in victims:
        rig.signal(m, signal.SIGSTOP)
    sleep(5)
    result = rig.command("force-recover", "--yes")
    rig.say(result.stdout + result.stderr)
    rig.demand("X36", result.returncode == 1 and "still running" in result.stderr, "frozen owners were written off")
    rig.kill(*victims)
    sleep(3)
    result = rig.command("force-recover", "--yes", *[f"--assume-gone=m{m}" for m in victims])
    rig.say(result.stdout + result.stderr)
    rig.demand("X6", result.returncode == 0, "force-recover failed")
    newer = min(lost)
    db[newer] = rows[newer] = b"written after the write-off"

    rig.start(*victims)
    rig.settle("X6")
    sleep(20)
    rig.kill(*rig.machines)
    rig.start(*rig.machines)
    rig.settle("G4")
    wrong = [key for key in rows if db[key] != (None if key in lost - {newer} else rows[key])]
    rig.demand("X6", not wrong, f"{len(wrong)} keys are wrong after the write-off, such as {wrong[:3]}")
    kept = re.findall(r"^(\S+) (kept-\d+),", rig.command("salvage", "list").stdout, re.MULTILINE)
    rig.say(f"{len(lost)} rows were written off, and these stores are set aside: {kept}")
    rig.demand("X35", {node for node, _ in kept} == {f"{ip(m)}:4500" for m in victims}, "an owner kept no store")
    for node, name in kept[:1]:
        rig.demand("X35", rig.command("salvage", "discard", node, name).returncode == 1, "discard did not ask")
        result = rig.command("salvage", "load", node, name, "--prefix", "row/", "--yes")
        rig.demand("X35", result.returncode == 0, f"salvage load failed: {result.stderr}")
    wrong = [key for key in rows if db[key] != rows[key]]
    rig.demand("X35", not wrong, f"{len(wrong)} keys are wrong after the salvage, such as {wrong[:3]}")
    rig.set_up_again(db)
    return rig


@scenario
def returning_history(folder: str) -> Rig:
    """Machines that `force-recover` did without boot under load. They serve nobody, and can be read out (X37, X38)."""
    rig = Rig(folder, spare=3, clients=0, tuning="")
    db, spares = rig.database(), [5, 6, 7]

    def shell(line: str, *words: str) -> str:
        return rig.command("shell", "--timeout", "3s", "--exec", line, *words).stdout

    db[b"who"] = b"before"
    sleep(12)
    rig.settle()
    first = random.choice(list(owners_of(db, SHARD_MAP) & set(rig.holders("log"))))
    spared = [first, random.choice(list(owners_of(db, b"who") - {first}))]
    dropped = [m for m in rig.machines if m not in spared]
    rig.kill(*spared)
    sleep(3)
    db[b"who"] = b"dropped"
    rig.kill(*dropped)
    rig.start(*spared, *spares)
    sleep(3)
    gone = [f"--assume-gone=m{m},{ip(m)}:4500" for m in dropped]
    result = rig.command("force-recover", "--yes", *gone, *[f"{ip(m)}:4500" for m in spares])
    rig.say(result.stdout + result.stderr)
    assert result.returncode == 0, "force-recover failed"
    again = rig.database(shutil.copy(rig.file, f"{folder}/again.cluster"))
    rig.demand("X6", again[b"who"] == b"before", "the forced recovery kept the wrong commits")
    again[b"who"] = b"new"
    rig.set_up_again(again)

    rig.clients.append(rig.recorder("load", 1))
    for number in 2, 3, 4:
        # The dropped history has most of the nodes that the cluster file names.
        rig.start(*dropped)
        rig.clients.append(rig.recorder("load", number))
        for _ in range(20):
            said = shell("get who")
            rig.demand("X37", "dropped" not in said, f"a new client read the dropped history: {said}")
            sleep(0.3)
        rig.demand("X37", "new" in said, f"a new client does not find the history that serves: {said}")
        rig.kill(*dropped)
    rig.start(*dropped)
    sleep(3)

    listed = rig.command("history", "list").stdout
    rig.say(listed)
    stopped = re.findall(r"^(\w+)  stopped", listed, re.MULTILINE)
    if rig.demand("X38", len(stopped) == 1, "the list does not name one stopped history"):
        result = rig.command("history", "read-out", "--yes", stopped[0])
        rig.say(result.stdout + result.stderr)
        copy = re.findall(r"runs as history (\w+)", result.stdout)
        rig.demand("X38", copy and "dropped" in shell("get who", "--history", copy[0]), "it could not be read out")
        rig.demand("X37", "new" in shell("get who"), "a client joined the history that is read out")
    rig.destroy(*dropped)
    rig.start(*dropped)
    rig.settle("X38")
    return rig
