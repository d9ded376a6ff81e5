# wide-transactions-stay-slow

**As it stands:** open. On real processes, transactions that each update 10 of 10,000 rows stay at about a tenth of their rate after a burst. Other work is spared, and no answer is wrong.

**Found by** [the measurements of contention](../contention.md#on-a-quiet-machine), which have the figures and the guesses at its cause. eca5f8b1 has it too.

**Test.** None shows it. The simulator's story recovers, with a smaller backlog and clients that cost nothing.
