# How we know that libfdb_c behaves like FoundationDB's

**As it stands:** the reference is what FoundationDB 7.3.79 answers. Our tests were run against it first, and the suite compares our answers to random transactions with
digests of its own. We knowingly differ in what a range with offsets in its selectors conflicts on. [docs/c-api.md](../docs/c-api.md) says what is supported now.

## The problem

FoundationDB's documents leave much unsaid: which error wins, what a read conflicts on, what survives `on_error`.
Programs depend on it all the same. So we built FoundationDB 7.3.79 and asked it. Our Python, Java and Record Layer
tests were run against it first, so that they test the API and not our idea of it. All results below are for ed1acce.
Mapped ranges and older API versions came [later](outside-programs.md).

## The differential test

`crates/capi/tests/python/differential.py` makes random transactions over 14 keys and prints every answer, so two
libraries can be compared with `diff`. The repository keeps digests of FoundationDB's answers for 2,000
transactions, so the test command repeats the comparison without FoundationDB.

The first version demanded equality everywhere, and 89 of 2,000 transactions differed. We read a few of each kind:

| count | difference | what the samples showed |
|---|---|---|
| 75 | we conflicted, FoundationDB didn't | A range's selectors had offsets. We resolve both and conflict on what they counted; FoundationDB works from the rows that it returned |
| 3 | the reverse | The same cause. The rival's key could not have changed any answer |
| 6 | we gave 1036, FoundationDB gave rows | The same cause, with an unreadable key among those counted |
| 5 | different keys | FoundationDB is wrong. In an empty database: `compare_and_clear(c, x)`, `set(c\0, y)`, then `get_key(first_greater_than(a\0) + 1)` gives `c\0`, as if `c` existed |

We could have copied its conflict rule for offsets. We didn't, because the bindings' own iterators never use offsets,
and ours is easier to prove safe. So the test now draws one of three mixes, which keep these two cases apart from
the exact comparison, and adds a check that needs no reference: after the rival's write it replays the calls in a new
transaction, and if any answer has changed, the commit must fail. Dropping the conflict range of a range's selector,
on purpose, made 22 of the 200 seeds fail.

Result: 15,000 transactions, 127,119 lines, no difference.

## The binding tester

On its own, the tester compares two bindings on one library, which would pass a library that is consistently wrong.
We ran each seed on FoundationDB, kept the results, and gave them to the tester's own comparison as the second binding.
Python binding, 1,000 operations, no tenants, API versions 610 to 730 in turn.

**`api` and `directory` pass for seeds 1 to 100**: 330,705 results compared, none excused as a permitted error.
Also passing: `api` and `directory_hca` with five threads (5 seeds each), and `scripted`, which includes the
binding's tests of timeouts, retry limits, cancellation, watches and locality, once its tenant test is taken out.

It found two bugs of ours on the way:

- Seed 1: after a bad write, `get_read_version` succeeded. It must give that write's error.
- Seeds 17 and 62: we had guessed that `on_error` retries what the `retryable` predicate accepts. It also retries
  1079, and doesn't retry 1039.

`mako` builds its rows and runs `g8ui` with no errors. The npm binding 2.0.1 passed a hand-run check of a
transaction, a range and a watch.

## FoundationDB's C unit tests

These programs name FoundationDB's library in their `RPATH`, so they need `LD_PRELOAD`. Our first run, with
`LD_LIBRARY_PATH`, tested FoundationDB's library without saying so.

`fdb_c_setup_tests`: 1 of 1. `disconnected_timeout_unit_tests`: 12 of 12. **`fdb_c_unit_tests`: 65 of 79**, each
case in its own process, since most failures abort. All pass but these:

| cases | why |
|---|---|
| `fdb_transaction_get_mapped_range`, `…_missing_all_secondary`, `…_fail_on_mapper_not_tuple` | No mapped ranges |
| `special-key-space`: `valid transaction ID`, `custom transaction ID`, `set transaction ID after write`, `disable tracing`, `tracing get range` | No `\xff\xff/tracing/` keys: we have no distributed tracing |
| `fdb_database_reboot_worker`, `…_force_recovery_with_data_loss`, `…_create_snapshot` | Operating a cluster is the `ledgerline` command's job |
| `read system key` | It reads `\xff/coordinators`, which we don't store |
| `fdb_transaction_get_total_cost` | It measures FoundationDB's tag quotas |
| `Tenant create, access, and delete` | No tenants |

Eight of the 65 prove little: five test helpers and never call the library, two mapped-range cases expect the error
that we always give, and the blob granule case skips itself.

## `fdb_c_api_tester` and the Java binding's integration tests

At 7f152596 the tester of 7.3.79 failed all 13 of its workloads that need no tenants, blob granules or TLS. At 63ebda1c it passes all 13, in four runs of four, each with settings that it draws anew.
We compiled only the tester's own sources, with FoundationDB's header, against our library. Each workload had a fresh cluster of five nodes.
Both ran in a network namespace that has only loopback, because `CApiTamperClusterFile` dials a random address in 192.168.0.0/16.

Of the Java binding's integration tests, 24 of 25 pass with the published jar of 7.3.79. The other creates a tenant, and gets 2108. The one of blob granules was left out.
Its three programs for several clients (cycle, sideband, repeatable read) pass too, on one cluster.
