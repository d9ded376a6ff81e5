# drained-shown-as-down

**As it stands:** fixed. The console showed a machine that had been drained and stopped as down.

**Found by** a review of the console.

**Cause.** The page asked first whether a node was up, and was never told which machines are safe to remove.

**Fix.** It calls a machine "drained" when `status` does, and leaves it out of "5 of 5 nodes up" once it is stopped.

**Test.** `a_machine_that_was_drained_and_stopped_is_not_shown_as_down`.

**Cost.** None.

**Beside it.** Before its second sample the page said that nothing had been committed. It now says that it has not measured yet, which has no test.
