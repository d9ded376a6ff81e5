# silent-spare-doubles-gap

**As it stands:** open. From 64 nodes, if the sequencer falls silent together with the spare that is next in line, commits pause for about 600 ms, and not for under half a second.

**Found by** [a review](../detector-review.md), in the simulator, among seventy machines with an order team. Two of seven runs that silenced the sequencer and a spare had gaps of 588 and 598 ms, each with two recoveries. The others had at most 372 ms.

**Cause,** by reading. A spare's heartbeats are held for a second, so it is seldom overdue when the recovery places the roles. It gets one, and a second timeout must pass.

**Possible fix.** Hold the heartbeats of spares of class `pipeline` for 100 ms, or ping them once a role holder is overdue. Neither was tried.

**Test.** None. Which spare is next, and whether it is overdue, depends on the seed.
