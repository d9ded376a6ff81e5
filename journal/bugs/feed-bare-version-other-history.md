# feed-bare-version-other-history

**As it stands:** fixed. After all disks were put back, a feed that went on from a bare version joined two histories.

**Found by** an independent test of suspected bugs.

**How it showed.** A reader saved `through`, and all disks were put back. It kept an undone row, and missed a confirmed one. A saved position was refused.

**Cause.** A bare version names no history, and the cluster used that number again.

**Fix.** That of [cursor-survives-disk-rollback](cursor-survives-disk-rollback.md), with its cost and limits. A feed asks the same function as a sync, `ClusterState::has_dropped`.
If `--until` names a version in a gap, the command ends with the last position before it.

**Test.** `a_feed_refuses_a_bare_version_that_was_undone`.
