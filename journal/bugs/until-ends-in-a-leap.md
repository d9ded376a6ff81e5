# until-ends-in-a-leap

**As it stands:** fixed. `changes --until V` succeeded although the cluster had leapt over V, and `--after V` then got `TooFarBehind`.

**Found by** an independent test of the fixes for cursors and restores.

**Cause.** Such a version may be one that was undone, so no feed may go on from it. The command knew that, and silently printed an earlier position.

**Fix.** It prints all before the leap, and then fails, naming the position to go on from.

**Test.** `a_run_fails_if_the_cluster_has_leapt_over_its_end`.

**Cost.** A script that works out its `--until` from the clock sees a failure after a restart of the whole cluster.
