"""Moves money between two accounts. See ../README.md for how to run it."""

import fdb

fdb.api_version(730)
db = fdb.open()  # The cluster file named by FDB_CLUSTER_FILE.
accounts = fdb.directory.create_or_open(db, ("examples", "accounts"))


@fdb.transactional
def balance(tr, name):
    return fdb.tuple.unpack(tr[accounts[name]])[0]


@fdb.transactional
def set_balance(tr, name, amount):
    tr[accounts[name]] = fdb.tuple.pack((amount,))


@fdb.transactional
def transfer(tr, source, destination, amount):
    set_balance(tr, source, balance(tr, source) - amount)
    set_balance(tr, destination, balance(tr, destination) + amount)


set_balance(db, "ada", 100)
set_balance(db, "bob", 0)
transfer(db, "ada", "bob", 30)
print(f"ada has {balance(db, 'ada')}, bob has {balance(db, 'bob')}")
