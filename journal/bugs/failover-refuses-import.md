# failover-refuses-import

**As it stands:** gone with the guard that caused it, which [protocol 13](../stop-and-restart.md#protocol-13) does not need. After a failover to a site at cluster version 11, `import` was refused until the lost site was detached.

**Found by** an independent test of the last repairs, on real processes. It came with the fix of [unfinalized-failover-shows-half-import](unfinalized-failover-shows-half-import.md).

**Cause.** `check_standby_locks` takes the replaced primary for a standby, and asks for that to be finalized. Its other advice, `standby detach`, works.

No test in the suite showed it.
