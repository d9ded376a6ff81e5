# restarted-standby-looks-unavailable

**As it stands:** open. A standby that restarts while its primary is down serves reads, but its metrics call it unavailable.

**Found by** an independent test of the last fix of [available-while-storage-waits](available-while-storage-waits.md), which caused it. The C API's status also takes four seconds there.

**Cause.** Such a standby's distributor does not report, so its status stays hopeful. See [standby-cannot-repair](standby-cannot-repair.md). The fix is kept, since it errs on the safe side. No test shows it yet.
