# native-journal-damage-hides-all-rows

**As it stands:** open. Damage to the journal or the checkpoint is noticed, and gives no wrong row. But no row of that store can be salvaged, which matters if it has the last copy.

**How it showed.** By reading, and then in a test, where the damaged record had one row of 20,001.

**Cause.** Each exists once, and nothing tells which keys a lost record had. By reading, even a record that every partition has flushed stops replay, if it is in the oldest segment that is needed.

**What a fix needs.** A second copy of the checkpoint. For the journal, parity, or a way for `salvage` to skip a record and say which versions may lack changes. We tried neither.

**Test.** `a_flipped_bit_in_the_journal_leaves_other_rows_readable_in_quarantine` is expected to fail.
