# appends-slow-everybody

**As it stands:** fixed. A proxy takes a heavy client's appends at their worst, and paces them. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** `sudo scripts/check-promises hostile "attacks=['small-appends']" seconds=15 memory_mib=2048`, at 39c3c95: five nodes with TLS, on eight quiet cores.
A client with one connection writes 2,048 values of 100 kB. It then keeps 5,000 commits under way, each of 25 `append_if_fits` of one byte to those. A hundred users, on other keys, kept **26%** of their commits, and five on a hot key of their own 7%.
With nodes of 256 MiB and 256 values, they kept 56% and 29%. One append in each commit gave 43% and 11%. Status said that storage was behind, or that the pipeline's processor was saturated.
Beside floods of small sets they kept 100%.

**Cause.** A proxy weighed a commit by its bytes and its number of mutations, and paced a heavy client's commits only above about 40 keys or 12 kB.
An append costs every replica as much as the value is long, which the proxy cannot know. So by the time that there was a backlog, storage had been given seconds of work.
The values of the test are full, so that its appends only read them. `byte_min`, `byte_max` and `compare_and_clear` do the same.

**Fix.** A second heavy-hitter account counts each of those four as 100 kB. Whoever is heavy by it has them paced like batch work, and never above 5,000 a second at a proxy.
Without that ceiling a client could earn any rate on small values, and then turn to large ones. The account decides nothing else, so honest appends cannot hide a flood of plain writes.

Commits of 25 additions to fresh keys left the users 38%, and 15% on the hot key. So in judging whether a heavy hitter's commit is bulky, each atomic operation and range clear now counts 2 kB more.
They then left 100% and 98%, and 25 range clears 100% and 96%. Commits that stay below that threshold are [small-commits-slow-hot-key](small-commits-slow-hot-key.md).

With five nodes on quiet cores, the users kept 100%, on the hot key too, beside each of these:

| attack of `hostile` | nodes |
|---|---|
| `small-appends`; `fitting-appends`, to values with room; `baited-appends`, which go from small values to large; `appends`, one to every value in each commit | 256 MiB and 2 GiB |
| `small-byte-maxes`, `small-compares`, `small-stamps` | 256 MiB |

**Tests.** `small_appends_to_large_values_slow_nobody_else` gave 119 commits a second of 1,000 before. It goes by the clock, and at a load of 70 on 24 cores once gave 684 with the fix, where it demands 700. For a while it took the best of ten measurements, which was weaker, and is undone.
The story `a_flood_of_operations_that_may_copy_large_values_is_paced_beside_other_clients` needs no real clock. It had 150,000 a second let in before.
The simulator charges nothing for storage's work, and the floods of `scripts/fuzz-cost bystanders` have no atomic operations, so neither had shown this.

**Cost.** While any other client or connection is at work, the one that does most of those four operations gets 1,000 a second at a proxy at first, and 5,000 at most, **however small its values are**. It gets less while the cluster is saturated.
A heavy hitter's commits are paced from six atomic operations or range clears, and no longer from about forty. Reports from storage of what such operations really cost could lift the ceiling for small values.

**Second reader.** Transactions of 50,000 such operations still commit, one after another, beside another client: `transactions_of_very_many_paced_operations_all_commit_beside_other_clients`.

**Not tried.** Data beyond memory. And one commit is never split: one that appends to far more than 2,048 large values should hold storage up for as long as it takes to copy them.

**A later reader.** The pacing could keep an honest commit out for good. One of 30,000 such operations waited six seconds for the one before, and so grew too old. It was charged all the same, so its next attempt waited as long: twelve attempts failed in 70 s.
Now a paced commit that has waited for over a second, and is nearly too old, is refused and not charged. The next attempt then finds no debt of its own.
`commits_of_very_many_paced_operations_get_through_one_after_another` failed before, on four of four seeds.

**Second reader,** of that last fix, by running. Commits of up to 150,000 operations, with up to three at once or with 4.7 s between the read and the commit, all got through, on one seed each.
`rival_commits_of_very_many_paced_operations_all_get_through` keeps one case.
