"""Reads the status of a running cluster with a tenant's certificate."""

import json
import os
import subprocess
import sys
from pathlib import Path

import fdb  # type: ignore[import-not-found]

fdb.api_version(730)
db = fdb.open()
db[b"billing/1"] = b""
status = json.loads(db[b"\xff\xff/status/json"])
assert status["client"]["coordinators"]["quorum_reachable"], status
assert not {"data", "processes", "qos", "workload"} & status["cluster"].keys(), status

_, ledgerline, cluster = sys.argv
operator = Path(os.environ["LEDGERLINE_CERTIFICATE"]).with_name("operator.pem")
subprocess.check_call([ledgerline, "snapshot", "create", "audit", "-C", cluster, "--certificate", operator])
listed = subprocess.check_output([ledgerline, "snapshot", "list", "-C", cluster], text=True)
assert listed.startswith("audit:"), listed
assert "on 0 nodes" not in listed, listed
