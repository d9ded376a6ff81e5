# moved-log-beside-blank-one

**As it stands:** open. Nothing is lost, and the advice of `status` works.

**How it shows.** In the simulator. During a power cut one log's disk goes to a machine of another name, and another log's disk is erased. A disk from before the generation should do the same.
The recovery waits for the machine that is gone, although its log is running.

**Cause.** A log does not say which member it was. `LogSet::relocate` gives one on an unknown machine the place of a member whose address is taken by a node without the stripe, here the erased one. So the old name is still waited for.

**Why the other place will not do.** The controller sees the same if that log did come from the taken address, and the silent member is only slow. That one may have the last copy of a commit:
see `a_log_that_has_moved_never_takes_the_place_of_one_that_is_loading`. A fix needs each log to keep its place in the team on its disk, or the team to name node ids. Neither has been tried.

**Tests.** `a_log_that_moves_beside_one_that_is_erased_is_found` is expected to fail. `a_log_that_moves_beside_one_that_is_erased_loses_nothing_if_status_is_followed` passes.
