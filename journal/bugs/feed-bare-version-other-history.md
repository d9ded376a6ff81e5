# feed-bare-version-other-history

**As it stands:** open. A feed that goes on from a bare version can join two histories.

**Found by** an independent test of suspected bugs.

**How it showed.** A reader saved `through`, and all disks were put back. It kept an undone row, and missed a confirmed one. A saved position is refused.

**Cause.** A bare version names no history, and the cluster used that number again.

**Fix.** None yet. Refusing bare versions would end the start from a snapshot's, an export's or a failover's version. Accepting only the exact version of a batch would catch most, but not `--until`'s.
The fix of [cursor-survives-disk-rollback](cursor-survives-disk-rollback.md) would serve here too.

**Test.** `a_feed_refuses_a_bare_version_that_was_undone`, which is expected to fail.
