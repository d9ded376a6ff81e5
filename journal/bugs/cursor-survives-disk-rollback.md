# cursor-survives-disk-rollback

**As it stands:** open. After all disks are put back, or in a clone, a device can go on from a cursor of the other history.

**Found by** reading, while [cursor-survives-failover](cursor-survives-failover.md) was fixed.

**How it showed.** In the simulator, `changes_since` accepts the undone version once the cluster has reached that number again.

**Cause.** Such a cluster cannot tell its start from one after a power cut, and uses the same versions again. A cursor is only a version.

**Fix.** None yet. A cursor at a change is refused while its record is missing or older, which covers most devices. `Cursor::through` names no record.
A whole fix has versions leap at each start from cold, and records the gap for good. That would also settle [feed-bare-version-other-history](feed-bare-version-other-history.md).

**Test.** `disks_that_are_all_put_back_end_the_cursors_that_they_undo`, which is expected to fail.
