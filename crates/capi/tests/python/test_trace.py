"""A logged transaction's waits are written step by step, and no other's."""

import json
import tempfile
from pathlib import Path

import fdb

fdb.api_version(730)
with tempfile.TemporaryDirectory() as folder:
    fdb.options.set_trace_enable(folder)
    db = fdb.open()
    db[b"traced"] = b"old"
    tr = db.create_transaction()
    tr.options.set_debug_transaction_identifier('a "slow" one')
    tr.options.set_log_transaction()
    tr[b"traced"] = bytes(tr[b"traced"]) + b"er"
    tr.commit().wait()
    (file,) = Path(folder).iterdir()
    events = [json.loads(line) for line in file.read_text().splitlines()]
assert {event["TransactionID"] for event in events} == {'a "slow" one'}, events
# The read version may have come before the read's first poll.
steps = [event["Step"] for event in events]
assert steps in (["read_version", "get", "commit"], ["get", "commit"]), events
assert events[-1]["Latency"] > 0, events
