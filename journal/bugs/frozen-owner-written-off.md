# frozen-owner-written-off

**As it stands:** fixed. `force-recover` gives up nothing while any node that has not said what it holds shows a sign of life, or is silent and has not been named.

**How it showed.** Two owners lost their disks, and the third had been frozen for eight seconds. `declare-lost` refused it. `force-recover --yes` wrote its shards off, and 14 and 10 rows of 600 were gone.

**Cause.** The write-off had a test of its own, which waited a second for an answer and never looked at the port.

**Fix.** The [one test of life](../signs-of-life.md). It covers every known node, and not only the owners, since a former owner may have the last copy. A forced founding has the same test.

**Tests.** `the_last_copy_of_a_shard_is_not_written_off_while_its_node_is_frozen`, and `a_recovery_is_not_forced_while_a_node_is_frozen`, on real processes.

**Cost.** A frozen node that has nothing to do with the lost shards must be thawed, stopped or named too.
