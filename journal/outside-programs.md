# Running other people's programs

**As it stands:** the reference is what FoundationDB 7.3 does, as programs can see it: texts, schemas and file formats included.
Whatever can be done in the client library is done there, and the cluster knows nothing of it. [The table](../docs/c-api.md#programs-tried)
says what has been run.

## The problem

The binding tester and our differential test passed, yet SeaweedFS, go-ycsb and a plain `pip install foundationdb` did not start:
they ask for API 740, 510 and 800. Exporters reported a dead cluster. Those tests had checked transactions, and these programs
failed before their first.

## Choices

| | options | chosen, and why |
|---|---|---|
| Mapped ranges | In storage, as FoundationDB; or in the client | The client. In storage they save a round trip, but a server must then read from other servers. What a program sees is the same |
| A cluster file in FoundationDB's form | Refuse it with advice; accept any cluster at its addresses; hash its name into our id | The hash. Accepting any cluster would drop the check that keeps a client out of the wrong one |
| Status fields that we do not measure | Zero, or absent | Absent, since a zero looks like a measurement |
| The commit probe in the status | Commit something, or time real commits | Real commits. A probe's conflict range could fail an application's transaction, and a client may not write system keys |
| Error texts | Ours, which say more; or FoundationDB's | Theirs, since programs compare them. Advice goes to standard error |

## Wrong guesses, and what showed them

- **We first refused FoundationDB's cluster files**, with good advice. Six of the Record Layer's tests open a made-up one, and expect timeouts.
- **We followed FoundationDB's upgrade guide**, which says that below API 610 a retry limit ends with its attempt. Our test of that
  failed on FoundationDB itself: 7.3 keeps the limit at every version. Now we do.
- **A mapped range failed as soon as any entry met the transaction's own writes.** One test counts on getting the earlier entries first,
  because FoundationDB's batches are small. Ours now end before that entry.
- **Size estimates did not add up**: 1,278,707 + 1,276,008 against 2,559,579 for the whole, in two runs of two. Each replica samples at its own
  rate, and each request went to the quickest. Estimates now prefer the first replica, and the test passed in the one full run since.
- **We counted requests for a read version as transactions started**, although up to 128 share one.

## What still fails

The Record Layer's 6,404 tests ran in three JVMs on a machine with a load of 70 to 100. The index tests ran on both stores at the same time.

| | here | FoundationDB |
|---|---|---|
| Vector indexes: a batch of inserts takes the JVM over five seconds, and is too old | 3 | 10, those 3 among them |
| A data set that could not be downloaded | 1 | 1 |
| Sliding windows: "duration should be positive" | 2 | 0 |

The last is a race that we lose by being quick. The layer records a time of zero if a future is ready when it is handed over, and a read
from our cache is ready at once, where FoundationDB's always crosses to its network thread. Three runs failed 0, 3 and 2 of them.
We will not slow every cached read for that.

In foundationdb-rs, `timekeeper` reads a system table that we do not keep, and `test_get_addresses_for_key` asserts one address where we have three copies.
SeaweedFS has a second folder of FoundationDB tests, which does not compile against its own store.
