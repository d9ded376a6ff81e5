"""Reads the status of a running cluster with a tenant's certificate."""

import json

import fdb  # type: ignore[import-not-found]

fdb.api_version(730)
db = fdb.open()
db[b"billing/1"] = b""
status = json.loads(db[b"\xff\xff/status/json"])
assert status["client"]["coordinators"]["quorum_reachable"], status
assert not {"data", "processes", "qos", "workload"} & status["cluster"].keys(), status
