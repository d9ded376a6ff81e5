"""How nodes and commands start, refuse to, and end."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path
from time import monotonic as now
from time import sleep

from rig import BIN, HERE, Rig, ip, sh

from .common import bench, needs_another_release, scenario
from .details import errors

# Run as `python -c`: passes connections to port 4600 on to port 4500 of loopback.
FORWARDER = """
import asyncio
async def pump(reader, writer):
    try:
        while data := await reader.read(1 << 16):
            writer.write(data)
            await writer.drain()
    finally:
        writer.close()
async def serve(reader, writer):
    inner = await asyncio.open_connection("127.0.0.1", 4500)
    await asyncio.gather(pump(reader, inner[1]), pump(inner[0], writer), return_exceptions=True)
async def main():
    await (await asyncio.start_server(serve, "0.0.0.0", 4600)).serve_forever()
asyncio.run(main())
"""


def node_words(rig, m, *words):
    return ["node", "--machine", f"m{m}", "--data-dir", f"{rig.disk(m)}/data", "--memory", "256MiB", *words]


def start_node(rig, m, name, *words, env=None, build=BIN):
    enter = ["nsenter", f"--net=/run/netns/m{m}", f"{build}/ledgerline"]
    return rig.background(name, *enter, *node_words(rig, m, *words), env=env)


def demand_refusal(rig, promise, m, name, *words, **how):
    node = start_node(rig, m, name, *words, **how)
    rig.wait(f"{name} to end", lambda: node.poll() is not None, 20)
    rig.say(f"{name}: {open(f'{rig.folder}/{name}.log').read().splitlines()[-1:]}")
    rig.demand(promise, node.poll() == 1, f"{name}: the node's exit code is {node.poll()}")
    node.kill()
    node.wait()


def contents(folder):
    return {path: path.read_bytes() for path in Path(folder).rglob("*") if path.is_file()}


@scenario
def forwarder(folder):
    """A node without TLS needs `--insecure`. One with a host name, behind a forwarder, does all work (A3, H3, O9)."""
    rig = Rig(folder, 3, spare=1, clients=1)
    Path(f"{folder}/hosts").write_text(f"127.0.0.1 localhost\n{ip(3)} far\n")
    sh(f"mount --bind {folder}/hosts /etc/hosts")
    for name, words in {
        "its address": ["--address", f"{ip(3)}:4500"],
        "its name": ["--address", "far:4500"],
        "every address": ["--address", "127.0.0.1:4500", "--listen", "0.0.0.0:4500"],
        "every IPv6 address": ["--address", "127.0.0.1:4500", "--listen", "[::]:4500"],
    }.items():
        demand_refusal(rig, "A3", 3, f"plain text on {name}", *words)
    rig.background("forwarder", "nsenter", "--net=/run/netns/m3", sys.executable, "-c", FORWARDER)
    words = ["--address", "far:4600", "--listen", "127.0.0.1:4500", "--insecure", "--log-format", "json"]
    rig.nodes[3] = start_node(rig, 3, "node-3", *words)
    rig.wait("the node", lambda: len(rig.status()["nodes"]) == 4, 30)
    rig.demand("H3", rig.command("exclude", "m0").returncode == 0, "it did not take another's place")
    rig.destroy(0)
    with rig.window("commits need the node behind the forwarder", gap={"H3": 10}):
        sleep(11)
    lines = open(f"{folder}/node-3.log").read().splitlines()
    rig.demand("O9", lines and all(isinstance(json.loads(it), dict) for it in lines), "a line of the log is no object")
    return rig


@scenario
def no_plain_text(folder):
    """With TLS, nothing falls back to plain text, and a client gets nothing by system priority (A5, A6)."""
    rig = Rig(folder, spare=1, clients=0, tls=True, tuning="--disk-reserve 32MiB", disk="400m")
    bare = {name: value for name, value in rig.env.items() if name != "LEDGERLINE_CERTIFICATE"}
    unmarked = Path(f"{folder}/unmarked.cluster")
    unmarked.write_text(Path(rig.file).read_text().replace(":tls", ""))
    rig.demand("A6", ":tls" in Path(rig.file).read_text(), "the cluster file has no mark")
    demand_refusal(rig, "A6", 5, "a new node", "--address", f"{ip(5)}:4500", "--insecure", env=bare)
    rig.kill(4)
    words = ["--address", f"{ip(4)}:4500", "--insecure", "--cluster", str(unmarked)]
    demand_refusal(rig, "A6", 4, "a node that has had a certificate", *words, env=bare)
    rig.start(4)
    for file in rig.file, unmarked:
        argv = [f"{BIN}/ledgerline", "shell", "--cluster", file, "--timeout", "3s", "--exec", "get a"]
        rig.demand("A6", subprocess.run(argv, env=bare).returncode == 1, f"a stranger was served by {file}")
    rig.settle()

    # Below the reserve, only the system's commits are taken.
    for m in rig.machines:
        rig.leave_free(m, 16 << 20)
    sleep(5)
    urgent = ["tr.options.set_priority_system_immediate(); tr[b'urgent'] = b''"]
    got = {holder: errors(rig, urgent, holder)[0] for holder in ("client", "operator")}
    rig.say(f"with system priority and full disks, the errors are {got}")
    rig.demand("A5", got["client"] != [0], "a client's commit had system priority")
    for m in rig.machines:
        rig.leave_free(m, None)
    rig.settle()
    return rig


@scenario
def tools(folder):
    """`shell` stops at an error or its timeout, `dev` keeps its data, `bench` sees wrong answers, the drill works (H1, H2)."""
    rig = Rig(folder, clients=0)
    result = rig.command("shell", "--exec", r"set a 1; set \xff\xff 1; set b 1")
    db = rig.database()
    rig.demand("H1", result.returncode == 1 and db[b"b"] is None, "shell went on after an error")

    load = bench(rig, "bench", "hot", "--style", "counter", "--share", 0.5, "--rate", 200, "--seconds", 8)
    while load.poll() is None:
        for row in db.get_range(b"", b"outside/", limit=50) + db.get_range(b"outside0", b"\xff", limit=50):
            del db[row.key]
        sleep(1)
    rig.say(open(f"{folder}/bench.log").read()[-300:])
    rig.demand("H1", load.returncode != 0, "bench did not notice that its keys were cleared")

    rig.mount("dev", "4g")
    there = ["--cluster", f"{rig.disk('dev')}/ledgerline.cluster"]
    for statement in "set kept yes; get kept", "get kept":
        dev = rig.background("dev", f"{BIN}/ledgerline", "dev", "--dir", rig.disk("dev"), "--memory", "256MiB")
        assert rig.wait("dev", lambda: "is ready" in open(f"{folder}/dev.log").read(), 90)
        rig.demand("H1", "yes" in rig.command("shell", *there, "--exec", statement).stdout, "dev lost its data")
        dev.terminate()
        dev.wait(60)
    began, result = now(), rig.command("shell", *there, "--timeout", "2s", "--exec", "get kept")
    rig.demand("H1", result.returncode == 1 and now() - began < 4, f"a timeout of 2 s took {now() - began:.1f} s")

    db[b"canary"], url = b"alive", f"file://{rig.disk('dev')}/backup"
    for words in ["start", "--to", url], ["stop"]:
        rig.demand("B5", rig.command("backup", *words).returncode == 0, f"backup {words[0]} failed")
    drill = re.search(
        r"### A restore drill.*?```sh(.*?)```", Path(f"{HERE}/../../../docs/operations.md").read_text(), re.S
    )
    env = dict(rig.env, BACKUP=url, PATH=f"{BIN}:{os.environ['PATH']}")
    result = subprocess.run(["bash", "-ec", drill[1]], env=env, cwd=rig.disk("dev"), capture_output=True, text=True)
    rig.demand("H2", result.returncode == 0 and "alive" in result.stdout, f"the drill failed: {result.stderr}")
    return rig


@scenario
@needs_another_release
def two_releases(folder, old, next):
    """With the builds in `old="'FOLDER'"` and `next="'FOLDER'"`: what is too new or too old changes nothing (U2 to U4, D5)."""
    old, next = os.path.abspath(old), os.path.abspath(next)
    rig = Rig(folder, clients=1, build=old)

    def refuse(promise, name, build):
        rig.kill(4)
        before = contents(rig.disk(4))
        demand_refusal(rig, promise, 4, name, "--address", f"{ip(4)}:4500", "--insecure", build=build)
        after = contents(rig.disk(4))
        changed = [str(path) for path in before | after if before.get(path) != after.get(path)]
        rig.demand(promise, not changed, f"{name} changed {changed}")
        rig.start(4)
        rig.settle()

    def refuse_client(build):
        began, result = now(), rig.command("shell", "--timeout", "20s", "--exec", "get a", build=build)
        rig.say(result.stderr)
        rig.demand("U3", result.returncode == 1 and now() - began < 10, f"a client of {build} was not refused at once")

    def upgrade_to(build):
        for m in rig.machines:
            rig.kill(m)
            rig.builds[m] = build
            rig.start(m)
            rig.settle("U1")
        rig.demand("U2", rig.command("upgrade", "finalize").returncode == 0, "finalize failed")
        sleep(12)

    refuse("U4", "a node two releases ahead", next)
    refuse_client(next)
    upgrade_to(BIN)
    refuse("U2", "a node of the release before", old)
    upgrade_to(next)
    refuse("D5", "this release, with the next one's formats", BIN)
    refuse("U4", "a node two releases behind", old)
    refuse_client(old)
    return rig
