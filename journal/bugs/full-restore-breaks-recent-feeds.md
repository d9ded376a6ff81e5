# full-restore-breaks-recent-feeds

**As it stands:** fixed. A reader that was away for some seconds could not resume across a restore of all keys.

**Found by** a check of the promises.

**Cause.** Only an open or held feed kept the rows in the logs.

**Fix.** [A recent one does too](restore-ends-open-feed.md), and every position comes from a feed. A first feed from a bare version before the restore still gets `TooFarBehind`.

**Test.** `a_feed_that_was_away_during_a_restore_gets_every_row`.
