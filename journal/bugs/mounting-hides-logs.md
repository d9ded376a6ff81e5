# mounting-hides-logs

**As it stands:** partly fixed. Three nodes that run on empty data folders can still become the only logs of some commits, if the controller was one of them.

**How it showed.** The simulator ran a shard's three owners on empty data folders, and then mounted their volumes together, as `status` asks. In 2 seeds of 200, with about half of them on whole folders,
the cluster then said that three logs had come back without their data.

**Cause.** The new nodes got no shards, but they were made logs. The stranded shard's commits are in the logs alone, so the mounts hid acknowledged commits. They are intact in the hidden folders.

**Fix so far.** A node at the address of an owner of a shard without a copy is a *stand-in* (`Roster::stand_ins`). No team gets three, a team that has three is replaced at once, and the view hands the list to the next controller.

**What is left.** `ledgerline-sim --mistake empty-folders --seeds 0..300` fails in 5 seeds. The three that were read all lost their controller with the folders. Its successor places logs before any distributor has told it who owns what.
In one of them that team was replaced four seconds later, and storage then waited for ever, presumably for the hidden batches. In another, on three machines, the team was never replaced, and why is not known.
No failing seed gave a wrong answer: the cluster stops. Random seeds do not draw this mistake until it passes, and no test in the suite is expected to fail for it yet.

**The likely way to close it.** A stand-in should not count as a copy of a retired team's batches, so that those are copied elsewhere as a lost log's are. And a new controller should treat a node that has just begun with an empty folder as a stand-in, until it knows better.

**Tests.** `data_folders_that_are_mounted_late_hide_no_commit`. The mutant is `stranded-owners-get-logs`.
