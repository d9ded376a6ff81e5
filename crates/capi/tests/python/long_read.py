"""Reads at an unnamed snapshot, and ends normally."""

import fdb

fdb.api_version(730)
transaction = fdb.open().create_transaction()
transaction.options.set_tag("ledgerline:long")
assert not transaction[b"key"].present()
