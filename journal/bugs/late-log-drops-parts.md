# late-log-drops-parts

**As it stands:** fixed. It was in no release. After `force-recover`, a returning log that had only parts of the dropped commits joined the new history, and erased them.

**Found by** [the review of the order team](../order-team-review.md).

**Cause.** A node stays out if its log is past the branch point. A payload has no version yet, and a restarted log reads its cuts only when it is sealed, so neither counted.

**Fix.** A log that spools, or has spooled, counts as a window further than its last known batch. To read the parts would be exact for cuts, but would still not date a payload.

**Cost.** Such a log stays out even if it has no part, unless it stopped over five seconds before the branch point. An operator erases it, as one that is ahead by empty batches.

**Left.** A log that the command has reached keeps only whole batches beyond the point. `salvage print` shows no parts: they can be read only by choosing or reading out their history.

**Test.** `logs_that_return_with_only_parts_of_dropped_commits_keep_them` failed before. The mutant is `lineage-late-log-drops-parts`.
