# into-prefix-never-ends

**As it stands:** fixed. A restore of small rows under a long prefix retried an oversized transaction for ever.

**Found by** two independent tests of restores.

**Cause.** Transactions are cut by the backup's bytes, and the prefix is added later. The error did not count as hopeless.

**Fix.** Planning lowers the size at which they are cut, by how much a key can grow. The cutting itself is unchanged, so a restore that is under way during an upgrade keeps its counts. A transaction that can never commit now ends the restore.

**Test.** `small_rows_are_restored_under_a_long_prefix`.

**Cost.** Smaller transactions, if the new prefix is over 25 times as long as the old.
