# superseded-history-keeps-acking

**As it stands:** a limit. Machines that `force-recover` did without go on acknowledging commits for as long as they are cut off from the new history. That breaks P2, which has no such exception, so it is among the known issues.

**Found by** reading, in the design of [forced recoveries](../foundings.md).

**Why no system can prevent it.** Take three of five machines that hear nothing from the other two. In one run those two are off, and in the other an operator has forced a recovery on them. The three get the same inputs in both.

They must commit in the first (G1), so they do in the second. It takes an operator who says that running machines are gone. `history read-out` gets those commits.

**Test.** `a_history_that_was_cut_off_gets_no_newcomer_and_stops_when_it_is_reached`. See also [dropped-history-returns](dropped-history-returns.md).
