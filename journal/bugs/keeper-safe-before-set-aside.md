# keeper-safe-before-set-aside

**As it stands:** fixed. Once a shard may have been written off, a running machine is safe to remove only when its nodes have let go of all rows, unless its disk is bad.

**How it showed.** The simulator's operator erased an excluded machine as soon as `status` called that safe. In 4 seeds of 200, the machine had the last rows of a shard that had just been written off.

**Cause.** `status` looked only for stores that were set aside. A node that returns must first open its store, read the write-off from the logs, and ask the gate.

**Fix.** `Distribution::may_have_write_offs`. While it holds, a store that is opening, holds shards or is in quarantine counts too. Clusters that have never lost a shard drain as fast as before.

**A wrong guess.** That the flag could be read once, at the distributor's takeover, since a write-off deposes it. If the heir is one of the old owners, the deposed distributor reports the shard as whole for a moment. So a shard without a copy sets the flag too.

**What no system could reach.** An excluded machine that is down during and after a write-off cannot say what it has. The operator has given up those rows by name.

**Tests.** `a_keeper_that_returns_after_a_write_off_is_at_no_moment_safe_to_remove`, and `--mistake keeper`. The mutant is `status-removes-undecided-keeper`.
