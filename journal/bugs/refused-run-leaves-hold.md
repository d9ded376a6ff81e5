# refused-run-leaves-hold

**As it stands:** fixed. `changes --hold NAME --after` a position that the cluster refused left a new hold, which kept the logs for an hour.

**Found by** an independent test of the clients, by reading.

**Cause.** The command placed its hold before it opened the feed.

**Fix.** It places the hold once the feed has accepted the position. After a refusal, it only asks whether the hold was broken, to say why.

**Test.** `a_refused_run_leaves_no_hold`.

**Cost.** Until the upgrade is finalized, a refusal does not say why the hold was broken.
