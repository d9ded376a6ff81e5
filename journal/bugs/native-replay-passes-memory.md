# native-replay-passes-memory

**As it stands:** partly fixed. The journal's bound counts the memory of replayed clears. A quarantined store still replays a journal that was sized for four times its memory.

**How it showed.** By reading, and then in tests. With 16 MiB, replaying 300,000 clears took 23 MB. A quarantined store with 4 MiB took 8 MB.

**Cause.** Replay flushes nothing. A clear costs a resident partition no memory, but in replay none is resident, and each clear takes 80 bytes beside its keys.

**What a fix needs.** Replay that flushes once the store has passed its checks, or a live store that gives up the memory.

**Test.** `replaying_many_clears_stays_within_the_memory` fails without the partial fix. `a_quarantined_store_opens_within_a_quarter_of_the_memory` is expected to fail.
