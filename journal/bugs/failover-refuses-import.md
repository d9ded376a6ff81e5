# failover-refuses-import

**As it stands:** open. After a failover to a site whose upgrade is not finalized, `import` is refused until the lost site is detached.

**Found by** an independent test of the last repairs, on real processes. It came with the fix of [unfinalized-failover-shows-half-import](unfinalized-failover-shows-half-import.md).

**Cause.** `check_standby_locks` takes the replaced primary for a standby, and asks for that to be finalized. Its other advice, `standby detach`, works.

No fix has been tried, and no test in the suite shows it.
