# copies-fill-narrow-link

**As it stands:** open. On a narrow network with long queues, shard moves can cause a needless recovery. No answer is wrong, and commits go on.

**How it showed.** In the simulator, with links of 100 Mbit/s and a megabyte of buffer for each connection. After a commit of 9.5 MB, shards moved to the sequencer's node, whose heartbeat was then late:
one recovery, and one more to bring its roles back. We have not seen it on real nodes.

**Cause,** by reading. A destination copies sixteen shards at once, in chunks of up to a megabyte, from several sources (`storage/copy/mod.rs`). Sources limit their own rate, to 40 MB a second, but nothing limits
what is on its way to one node. Three megabytes are a quarter of a second on such a link, which is the sequencer's failure timeout.

**What a fix needs.** A destination should ask for only as much as meets no queue, as a proxy does with a large payload ([large-commit-narrow-network](large-commit-narrow-network.md)). It has not been tried.

**Test.** `shard_moves_cause_no_recovery_on_a_narrow_network_with_long_queues` is expected to fail.
