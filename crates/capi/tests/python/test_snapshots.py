"""An unchanged program reads a snapshot by its version, by a variable and by a tag."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Any

import fdb

fdb.api_version(730)
db = fdb.open()
OLD = [(b"k%03d" % row, b"old %d" % row * row) for row in range(300)]


def rows(tr: Any) -> list[tuple[bytes, bytes]]:
    return [(row.key, row.value) for row in tr.get_range(b"k", b"l")]


def snapshot(*arguments: str) -> str:
    command = [sys.argv[1], "snapshot", *arguments, "--cluster", os.environ["FDB_CLUSTER_FILE"]]
    return subprocess.check_output(command, text=True)


def error_of(body: Callable[[Any], object]) -> int:
    """The code with which the standard retry loop gives up."""
    try:
        fdb.transactional(lambda tr: body(tr))(db)
    except fdb.FDBError as error:
        return int(error.code)
    return 0


def write_after_reading(tr: Any) -> None:
    assert rows(tr) == OLD
    tr[b"k"] = b""


if os.environ.get("LEDGERLINE_SNAPSHOT") == "missing":
    assert error_of(rows) == 2011
    sys.exit()
if "LEDGERLINE_SNAPSHOT" in os.environ:
    first, second = db.create_transaction(), db.create_transaction()
    second.set_read_version(first.get_read_version().wait())
    assert rows(db) == rows(second) == OLD
    assert error_of(write_after_reading) == 2023
    sys.exit()

fdb.transactional(lambda tr: [tr.set(*row) for row in OLD])(db)
version = json.loads(snapshot("create", "audit", "--json"))["version"]
tagged, plain = db.create_transaction(), db.create_transaction()
tagged.options.set_tag("ledgerline:long")
plain.options.set_tag("other")
assert tagged[b"k001"] == plain[b"k001"] == b"old 1"
del db[b"k":b"k2"]
afterwards = db.create_transaction()
stale = afterwards.get_read_version().wait()
time.sleep(6)

assert rows(tagged) == OLD
assert error_of(lambda tr: (tr.set_read_version(version), write_after_reading(tr))) == 2023
late = db.create_transaction()
late.set_read_version(version)
assert late.get_key(fdb.KeySelector.last_less_than(b"k100")) == b"k099"
assert [row.key for row in late.get_range(b"k", b"k1", limit=2, reverse=True)] == [b"k099", b"k098"]
assert late[b"\xff/metadataVersion"].value is None
assert error_of(lambda tr: (tr.options.set_retry_limit(0), tr.set_read_version(stale), rows(tr))) == 1007
for name in ["audit", "missing"]:
    subprocess.run([sys.executable, *sys.argv], env=os.environ | {"LEDGERLINE_SNAPSHOT": name}, check=True)

snapshot("delete", "audit")
while (code := error_of(lambda tr: (tr.set_read_version(version), rows(tr)))) == 0:
    time.sleep(0.1)
assert code == 2011
