# feed-position-reached-again

**As it stands:** open. A feed accepts another cluster's version while its own cluster's last 30 seconds, or a hold, happen to cover that number. The reader then gets no sign that its copy is of other data.

**How it shows.** The other cluster must be level with this one or ahead of it: it had leapt, a clock was wrong at `init`, or the two were founded within 30 seconds of each other.
To avoid it, make readers scan afresh whenever they are given another cluster.

**Cause.** A saved position is a bare version, and a new cluster knows nothing of the numbers that others have used.

**What was tried.** [Beginning by the time of day](feed-from-the-future.md) removes the usual case. No choice of a first version can remove all, since the other cluster may have leapt to any.
The cure is a position that names its history. That changes what every reader saves, and has not been done.

**Test.** `a_feed_refuses_the_version_of_an_earlier_cluster_that_had_leapt`, which is expected to fail.
