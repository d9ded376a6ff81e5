# import-fails-unrelated-long-reads

**As it stands:** fixed. During an import of any keys, a `ledgerline:long` transaction failed with an error that no loop retries.

**Found by** an independent test of the clients, on real processes.

**Cause.** The tag takes a snapshot of all keys, and none is taken of keys that are being restored.

**Fix.** The transaction waits for the restore's end, within its timeout.

**Cost.** It waits even if it will read only other keys, since it has not said which.

**Test.** `a_snapshot_of_all_keys_waits_for_a_restore`.
