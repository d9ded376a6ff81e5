"""Prints what the retry loop makes of a forgotten commit, with and without AUTOMATIC_IDEMPOTENCY.

A commit whose read version is older than all that the logs keep, and whose answer is lost, is forgotten at once.
It prints a line before and after it sends the commits, and each time waits for a line of input.
"""

import sys

import fdb

fdb.api_version(730)
db = fdb.open()
LONG_AGO = 1


def pause():
    print(flush=True)
    sys.stdin.readline()


def error_of(future):
    try:
        future.wait()
        return 0
    except fdb.FDBError as error:
        return error.code


db[b"key"] = b""
plain, by_option = db.create_transaction(), db.create_transaction()
by_option.options.set_automatic_idempotency()
db.options.set_transaction_automatic_idempotency()
by_default = db.create_transaction()
by_default.on_error(fdb.FDBError(1020)).wait()
transactions = [plain, by_option, by_default]
for tr in transactions:
    tr.set_read_version(LONG_AGO)
    tr.add(b"counter", b"\x01")
stamp = by_option.get_versionstamp()
pause()
commits = [tr.commit() for tr in transactions]
pause()
errors = [error_of(commit) for commit in commits]
# The versionstamp of a commit that is known to have failed has an error of its own.
assert error_of(stamp) == (1022 if errors[1] == 1022 else 2020)
print([(code, error_of(tr.on_error(fdb.FDBError(code)))) for tr, code in zip(transactions, errors)])
