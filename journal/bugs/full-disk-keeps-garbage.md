# full-disk-keeps-garbage

**As it stands:** fixed, in two places. What is left is [clear-behind-unwritten-rows](clear-behind-unwritten-rows.md).

**How it showed.** The scenario `loaded apart=False` fills five machines that have both logs and shards. Commits do not wait for one replica, so one disk filled almost to its last block, and its node gave most of its shards away.
It still had no room to write, so the logs kept all that it missed, and after a clear of a quarter of the rows commits stayed refused for the two minutes that were allowed. That happened in two runs of three. A restart of the nodes ended it. No row was lost.

**Causes.** The node had been a log, and kept two spare segments, 64 MiB, that only a restart removed. The second was found by reading, and then by its test:
in the last quarter of the reserve, the collector used only an eighth of the free space, which is too little to empty a file that is an eighth live.

**Fix.** With less than a quarter of the reserve free, a node that is not a log of the present generation removes its spares, and the collector may use three quarters of what is left.
The scenario then got past its clear in three runs of three. Its reserve is an eighth of the usual, so the spares count for more there than in earnest.

**Tests.** `a_large_clear_frees_a_disk_that_is_in_the_last_quarter_of_its_reserve`, which failed before, and the story `a_node_that_has_ceased_to_be_a_log_gives_up_its_spare_segments_when_its_disk_is_full`.
The simulator missed it because its engine takes no space.

**Cost.** If such a node becomes a log again while its disk is full, it has no spares to overwrite, as after a restart.

**Also seen.** [logs-follow-free-space](logs-follow-free-space.md).

**Second reader.** The fix left a gap: just *above* the last quarter the collector still had only an eighth of the free space, so a disk with a third of its reserve stayed full after a clear of three quarters of its rows.
Now more free space never allows less. `a_large_clear_frees_a_disk_that_is_just_above_the_last_quarter_of_its_reserve` took 53 s or failed before, and takes 8 s; `more_free_space_never_allows_less` has the rule.
The cost is that clears may be refused while one such file is emptied. It has at most three sixteenths of the reserve to move.

**Another reader,** by reading. The new limit never falls as free space grows, and never exceeds it. Nothing found.
With [early clears](clear-behind-unwritten-rows.md), `loaded` came back in all three ways, once with `apart=False` and once without.
