# one-copied-folder-ends-cluster

**As it stands:** fixed. From cluster version 12, a folder from a copy that has run is kept out. It used to stop the cluster for good, and have the logs erase confirmed commits.

**How it showed.** An independent test on real processes started a copy of all folders in another network, and then gave one node of the original its folder from that copy.

**Cause.** Every node adopted any cluster state of its founding that had a higher revision. The logs then took their own generation for garbage.

**Fix.** [Runs](../runs.md). Also, a log erases no generation that it found on its disk before it has heard of a trim point, and `force-recover` does not go by a folder from which most others have diverged.

**Tests.** `a_folder_from_a_copy_that_has_run_is_refused_and_stops_nobody` and its neighbours in `other_runs.rs`, `a_higher_revision_does_not_show_descent`, and the mutants `run-*`.

**Cost.** See [runs](../runs.md), which also says what is left.
