# thinning-stalls-storage

**As it stands:** fixed. The sample of keys is thinned a few thousand rows at a time.

**How it showed.** As a lead, and then by timing one call: at 560 GB, thinning held the node's thread for 0.6 s, on a busy machine. That is over twice the failure timeout of a sequencer on the same node.
It happened once each time that a server's data grew fourfold, and took twice as long each time.

**Cause.** `SizeSample::thin` removed half of the sample, and wrote each removal to the window, in one step.

**Fix.** It goes on from a key, and keys after that keep the old unit, so sizes are right between the steps. A restart finds that key again: it is the first that the stored unit would not admit.
A step also does twice the work of the rows that were added since the last, or a load in key order could stay ahead of it for ever.

**Tests.** `a_large_sample_is_thinned_in_short_steps_and_is_right_between_them` failed before. `thinning_outruns_a_load_in_key_order` has the last rule. No test had more than a few gigabytes.

**Cost.** None in format. If a node is rolled back to 3cd6cf4 in the midst of thinning, it overestimates a part of its data up to twofold.

**Found by a second reader.** The stall was still there under chunked commits, as of a bulk load. Each of their rows took a step of thinning, which did not count as work, so nothing else ran in between.
In `the_rows_of_a_chunked_commit_do_not_have_the_whole_sample_thinned_in_one_step`, 196,851 rows went at once. A step now counts towards the work of whoever takes it.
