# holds-stop-trim

**As it stands:** fixed. The floor comes from a transaction that only reads, and each hold is broken by one of its own.

**How it showed.** 250 holds that were too old, each placed again every 40 ms: nothing was trimmed.

**Cause.** One transaction broke all such holds and found the floor. It conflicted with every move of any of them.

**Fix.** A hold that deserves to be broken is left out of the floor, even if marking it does not commit within two seconds. If its owner has meanwhile moved it far enough, it counts at its new version.

**Test.** `old_holds_that_keep_being_placed_do_not_stop_the_trim_point`, in the simulator, where the race is always won.

**Cost.** A commit for each hold that is broken.

**Second reader.** `old_holds_that_keep_being_placed_do_not_stop_the_trim_point` now also runs on real processes. As first written it failed, because [a leap no longer ages a hold](leap-breaks-holds.md), so its holds were within the limit and rightly kept.
With `--hold-limit 1s` it passes, and 3cd6cf4 fails it in two runs of four.
