# revived-run-refuses-successors

**As it stands:** fixed. The controller of a revived run could make the cluster's own coordinators exit as they booted. The revived run then served old data for good, and `status` said "Healthy".

**Found by** running the script of [revived-run-is-hard-to-clear](revived-run-is-hard-to-clear.md) again, on real processes.

**Cause.** The founder with the old disk was a coordinator on both sides, and had become the revived run's controller. The later coordinators took it for theirs, were refused as folders of another run, and exited.
[A revived run stops](retired-coordinators-revive.md) only once three of them answer, and they were gone before that.

**Fix.** A node that is refused first asks that controller for its cluster state. It exits only if it gets one that its own has not overtaken. Otherwise it stays up, and tells the controller its own.

**Cost.** One or two later folders beside a cluster that was put back on purpose may now keep running, outside that cluster. Only their logs say so.

**Tests.** `a_revived_controller_does_not_turn_away_its_successors_as_they_boot_one_by_one`, and the mutant `run-revived-refuses`. The story failed without the fix. It plays six seeds, and leaves those on which that founder is not elected.
