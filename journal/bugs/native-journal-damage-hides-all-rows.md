# native-journal-damage-hides-all-rows

**As it stands:** fixed for any damage to the checkpoint, and for one bad sector in each record of the journal. Wider damage to the journal costs the partitions that had not been flushed since. If it is after the last checkpoint, the store serves no client, and `salvage` reads it as it was before the lost record.

**How it showed.** By reading, and then in a test, where the damaged record had one row of 20,001.

**Cause.** Each exists once, and nothing tells which keys a lost record had. By reading, even a record that every partition has flushed stops replay, if it is in the oldest segment that is needed.

**Fix.** A live store still reports the damage. In quarantine it has three remedies:

- The checkpoint has a copy. It is written second, since a copy that was ahead could name a file that recovery removes and whose number is used again. A checkpoint now takes two more syncs.
- Each record ends with a sector of parity, which costs 4 KiB and no sync. We did not measure its CPU.
- If records are lost all the same, each partition that may lack them gets a run that cannot be read. Gets of rows written later still work there, and the other partitions are whole. After the last checkpoint the loss may include the metadata, so the store opens only once it is set aside: there its rows are known to be old.

We rejected two options by argument. A mirror of the journal doubles its bytes and syncs. A second copy of each record's key range proves little, since a batch has keys from all over.

**Test.** In `native_limits.rs`: `a_wrong_sector_in_the_journal_leaves_all_rows_readable_in_quarantine`, `a_lost_checkpoint_leaves_all_rows_readable_in_quarantine` and the two that begin `a_lost_segment`. For salvage, `a_lost_last_record_leaves_the_earlier_rows_for_salvage`.
