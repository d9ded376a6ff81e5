# read-out-hides-dropped-commits

**As it stands:** fixed. After `history read-out`, the logs no longer printed the commits that the forced recovery had dropped.

**Found by** an independent test of the operator's tools.

**Cause.** A node that moved to the read-out forgot which foundings had stopped it, and its log went by the read-out's own branch point, which is after all those commits. Likewise a history that was overruled, or had a rival, found no branch from itself, and so printed nothing.

**Fix.** The node keeps those foundings in its identity, and the log takes the earliest of all points. Where the other founding does not descend from a segment's writer, the point is where the two parted.

**Cost.** A read-out keeps those segments until they are discarded.

**Test.** `the_logs_of_a_history_that_is_read_out_still_show_its_dropped_commits` and `the_logs_of_an_overruled_history_show_its_commits`.
