# unfinalized-failover-shows-half-import

**As it stands:** open. After a failover during an import, a standby whose upgrade is not finalized serves the keys half imported.

**Found by** an independent test of the fix of [rollback-leaves-import-locked](rollback-leaves-import-locked.md), on real processes. The new primary served none of 3,000 rows that both the old state and the import had.
`status` was healthy, a feed of those keys stood still, and `restore --abandon` found nothing to abandon. Release 252a0406 did not lock either.

**Cause.** That fix has a standby lock nothing before its upgrade is finalized, and nothing makes up for the lock when it takes over.
