# revived-run-is-hard-to-clear

**As it stands:** open. Nodes of a revived run that are emptied one at a time stop again, and that run's clients only time out.

**Found by** an independent test of the fix of [retired-coordinators-revive](retired-coordinators-revive.md).

**Cause.** An emptied node takes the revived state from the stopped seeds, and stops too. `status` says that the cluster is unavailable meanwhile, although the real one serves. Stopping all of them first works.
A client needs a view with a controller, and the stopped nodes give none and no refusal. No test shows it yet.
