# restart-hides-unread-parts

**As it stands:** fixed. It was in no release.

**How it showed.** By reading, in [the review of the order team](../order-team-review.md), and then in a story. After a power cut, no log of one team can read the blocks with the last commits' parts.
The recovery waits, and says to restart those nodes once their disks work. If they came back within a poll of 50 ms, it went on at once, and acknowledged commits were gone.

**Cause.** The controller asked about bad blocks after the seal, by subscribing to the next batch. A restarted log that has a whole batch serves it, which sends the controller back to sealing.
But only a seal makes a log look for cuts and payloads. So it said that it had no such batch and no bad blocks, and the seal replies of its earlier boot were taken for complete.
The same gap lay between the two seals: the first could miss decisions that an order log read only after a restart, and the second never asked for more.

**Fix.** A seal reply says itself whether the log has met bad blocks. While those logs and the blank ones are three in the order team, or in the next batch's team after the second seal, the recovery begins again with the first.

**Tests.** `commits_that_no_team_has_filed_outlast_bad_blocks_that_pass` lost commits before. The model has both gaps as flaws, and the mutant is `order-unread-parts-are-the-end`.

**Cost.** A byte in a seal reply.
