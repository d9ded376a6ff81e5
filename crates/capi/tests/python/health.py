"""Prints the client status's `Healthy` for each line of its input."""

import json
import sys

import fdb

fdb.api_version(730)
db = fdb.open()
db[b"key"] = b""
for _ in sys.stdin:
    print(json.loads(db.get_client_status().wait())["Healthy"], flush=True)
