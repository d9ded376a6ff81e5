# Tenants

**As it stands:** a certificate names a tenant, rights are rows under `\xff/tenants/`, and the RPC layer confines each request and redacts each reply (`protocol/src/messages/scope.rs`).
Rates and sizes are kept by one ledger beside the distributor. The heavy hitter stays, and [floods still lengthen others' tails](bugs/floods-lengthen-tenants-tails.md).

## The problem

A second team's certificate read the first team's notes and emptied the database, and nothing was logged. A noisy writer took a quiet client's p50 from 3 to 44 ms, and nothing said who it was.

## Decisions

| question | chosen | instead of | why |
|---|---|---|---|
| Where are rights checked? | Where a request is decoded | In each role | A client's request does not compile without `Scoped`. A relay decodes what it passes on, so it hides no caller |
| How do rights change? | The node hangs up | Checking each reply against a shared table | Feeds and watches end with no code of their own, and socket threads need no lock. A tenant that gains a prefix also loses its connections for a moment |
| How do nodes learn? | They poll one key twice a second, from their first tenant on | A watch | A watch at a lagging replica can be ten seconds late. A cluster without tenants reads nothing |
| A node that cannot read the table? | Keeps the last, and the command names it | A lease of two seconds | Any stall of the system shard would cut off every tenant |
| The shard map, whose bounds are others' keys? | The node makes up rows, cut to the tenant's prefixes | A new request | Clients are unchanged, and since they cut scans at shard bounds, a selector that is answered inside a prefix never asks beyond it |
| Probes of others' keys? | Dropped | Denied | Many transactions share one request for a read version |
| Who owns an unnamed snapshot? | Whoever knows its nonce | An owner in its record | No format changes |
| Rates? | One leaky bucket, of which each node has a copy | Allowances in the directives | Nothing must guess where a tenant's load will go. The price is bursts |
| The table in backups? | The newest, whole | As of the restored version | Going back in time must not undo a revocation |

## Leaks that the first list lacked

Reading every reply that a client can get found these too: resolvers' bounds and restores' locks in the view, restore notices, the ranges that a node holds of a snapshot, and the ids of unnamed snapshots, which are enough to delete them.
So the simulator does not check by a list. In its stories of tenants, every other key and value contains one word, and the run fails if that word is among the bytes sent to the tenant.

## Rates

In the simulator, 16 workers on four hosts stay within 10% of 500 kB a second over 30 s, on 40 seeds. On three real nodes with TLS, four Python threads wrote 1.04 MB a second for 12 s under a rate of 1 MB.

## What 1,000 tenants cost

Two clusters of five nodes with TLS ran side by side on tmpfs, on a machine with a load average of 90. Each got 3,000 saves a second from four processes.
In one those were four of 1,000 tenants, all with a rate and a size, and in the other plain clients. In three stretches of 20 s, the first one's servers used 0.9% less, 1.9% more and 2.9% more processor time.
The other 996 were idle, and sizes were not yet surveyed for the metrics, which adds at most 20 estimates a second.

## Shares at storage

Time slices are renewed by deficit round robin, only while several tenants are busy. With shares of 1 and 3, and 50 and 2 connections, turns went 100 to 255. Cold gets wait in the fair queue. Cold scans do not.

## Cleared data

Every collector goes by size, so a bound in time must replace whole files. A store is *purged* when its oldest file was born 20 days ago (`engine/src/native/purge.rs`).
A file's birth survives restarts and reuse, so no format changed. Tracking which files have garbage would save little: after weeks, nearly all have some. Logs stop reusing their segments twice a day.

## A second reader

A review of 95150fd8 and b5b4f4e7 found no way for a tenant to read, change or learn another's keys.

- **By reading:** every client request and its reply, relays, probes, reserved ranges in conflicts, stamped keys, commit ids, holds, snapshots, the made-up shard map, and the table in backups.
- **On five real nodes with TLS and `--tenants-only`:** 13 statements of the shell and 16 commands under a tenant's certificate showed no other key. A revocation ended an open feed and a watch in 0.25 s.
- **In the simulator:** scans, reads of a snapshot, estimates and feeds between every pair of twelve bounds, reversed and empty ones too, leaked nothing.
  A node reads the shard map itself, at whatever version a tenant names. The guess that 3,000 such scans at absurd versions would put off a revocation was wrong.

Restarts and partitions were only read, with the stories that cover them. Mapped ranges were not tried: they reach a node as plain gets and scans. These remain:

| what | why it stays |
|---|---|
| A node that is cut off keeps the old rights for longer than two seconds | Chosen above. The command fails and names it |
| `--write ''` grants all keys, with no warning | It is the only way to give a rate to an application that uses them all. The guide now says so |
| A tenant is always told `DEGRADED` | Its status lacks the shards' copies and the nodes' reports. To say `Healthy` without those could be false. The guide now says so |
| A prefix's new owner can read its past, by a feed or a snapshot | Rights have no starting version. The guide now says so |
| Any tenant's open feed keeps a restore of all keys from ingesting rows | By reading. It costs only time |

## Not done

- No mechanism was deleted, and one was added. [A fair queue does not replace the heavy hitter](fair-admission.md#what-a-fair-queue-does-not-replace).
  [We tried](patches/pace-every-heavy-commit.patch) pacing all of a heavy hitter's commits, whoever else is about, which deletes its allowance and its bound on commits under way. That reaches every cluster with an uneven load, and we had no quiet machine to judge it on.
- Tags only count commits. Transactions share requests for read versions, so a limit by tag needs a queue for each in the client.
