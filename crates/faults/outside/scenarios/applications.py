"""What only the Rust client and the layers can do. `examples/application.rs` does it, and checks its own answers."""

import random
import signal
from time import monotonic as now
from time import sleep

from rig import BIN, Rig, cut

from .common import scenario


@scenario
def application(folder, seconds=60):
    """Records, queues and counters beside oversized commits, with TLS, while machines fail (L1 to L3, T1, T10)."""
    rig = Rig(folder, tls=True, clients=1)
    argv = [f"{BIN}/examples/application", rig.file, str(seconds)]
    process, end = rig.background("application", *argv, env=rig.env_of("client")), now() + seconds
    while now() < end:
        sleep(3)
        m = rig.holders(random.choice(["proxy", "proxy", "log", "controller"]))[0]
        fault = random.choice(["kill", "freeze", "cut"])
        with rig.window(f"machine {m}: {fault}", gap={"G1": 10}):
            match fault:
                case "kill":
                    rig.kill(m), sleep(2), rig.start(m)
                case "freeze":
                    rig.signal(m, signal.SIGSTOP), sleep(2), rig.signal(m, signal.SIGCONT)
                case "cut":
                    rig.network(*cut(m)), sleep(2), rig.network()
            rig.settle()
    rig.demand("G1", rig.wait("the application", lambda: process.poll() is not None, 120), "the application hangs")
    text = open(f"{folder}/application.log").read()
    rig.say(text)
    breaches = [line.split(": ", 1) for line in text.splitlines() if line.startswith("BROKEN ")]
    for promise, what in breaches:
        rig.demand(promise.removeprefix("BROKEN "), False, what)
    rig.demand("client", breaches or process.returncode == 0, "the application failed")
    return rig
