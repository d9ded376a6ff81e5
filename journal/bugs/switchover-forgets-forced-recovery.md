# switchover-forgets-forced-recovery

**As it stands:** open. After `force-recover` and a later switchover, a sync cursor from the dropped history is accepted.

**Found by** an independent test of the clients' fixes. It has no test in the suite yet.

**Cause.** The check goes by the founding's branches, which the sites do not share.
