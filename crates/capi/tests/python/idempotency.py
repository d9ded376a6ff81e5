"""Prints what the retry loop makes of a forgotten commit, with and without AUTOMATIC_IDEMPOTENCY.

A commit whose read version is in the future, and whose answer is lost, is forgotten at once.
It prints a line before and after it sends the commits, and each time waits for a line of input.
"""

import sys

import fdb

fdb.api_version(730)
db = fdb.open()
NEVER = 1 << 62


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
    tr.set_read_version(NEVER)
    tr.add(b"counter", b"\x01")
stamp = by_option.get_versionstamp()
pause()
commits = [tr.commit() for tr in transactions]
pause()
errors = [error_of(commit) for commit in commits]
assert error_of(stamp) == errors[1]
print([(code, error_of(tr.on_error(fdb.FDBError(code)))) for tr, code in zip(transactions, errors)])
