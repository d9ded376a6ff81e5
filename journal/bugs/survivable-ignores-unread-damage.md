# survivable-ignores-unread-damage

**As it stands:** fixed. A damaged store counted as a copy until somebody read the bad block.

**Found by** the simulator, and noted as a limit.

**Fix.** Each live store reads itself back, with a thirtieth of one thread's time, and rests for half an hour before each pass. Damage stops its next write, and so has it quarantined and rebuilt.

**Cost.** Those reads. A pass takes about thirty times as long as reading the store, and damage counts as a copy until the pass meets it. The simulator's engine does not scrub.

**Test.** `damage_that_nobody_reads_is_found`.
