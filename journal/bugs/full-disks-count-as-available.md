# full-disks-count-as-available

**As it stands:** fixed. While full disks refused every write, `status` succeeded and the metric said that commits could.

**Found by** an independent test of a newcomer's first day.

**Cause.** Clears and the cluster's own transactions go on below the reserve, and that counted as available.

**Fix.** The status says whether writes are refused. The verdict, the exit code, the JSON, the console, the metric and the C API all ask `Status::is_fully_available`. Commands that only need to read, or to commit as the system, go by `available` as before.

**Cost.** The field needs protocol 12.

**Test.** `a_cluster_that_takes_only_clears_is_not_fully_available`.
