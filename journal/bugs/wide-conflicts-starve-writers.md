# wide-conflicts-starve-writers

**As it stands:** open. A client that keeps writing a conflict range over other clients' keys, and reads nothing, can keep nearly all their commits from succeeding. No answer is wrong, and there is no recovery.

**How it showed.** In `sudo scripts/check-promises hostile connections=200` at 2b590f4, the others kept 7 to 17% of their commits, and at 47d7ca3 8 to 22%. A quarter is demanded. With one connection they kept all.
In the simulator, five such writers leave them a third with 0.2 ms between machines, and about 1% with 1 ms.

**Cause.** Each such write must abort whoever has read those keys (P3). Turns would help, but a transaction that reads nothing never loses a conflict, and so never stands in line.

**Wrong guess.** At 39c3c95 the scenario left them about half, so we suspected the fix of [turn-idles-hot-key](turn-idles-hot-key.md). With that undone, one run left 17 to 26%, which fails too.
The runs shared their machine with other work, and the simulator shows how much the share depends on latency. So we do not know whether any change has made it worse.

**What a fix needs.** Blind writes would have to wait for a turn too, once others starve. That has not been tried.

**Test.** `blind_writes_of_a_wide_conflict_range_leave_others_a_quarter_of_their_commits` is expected to fail.
