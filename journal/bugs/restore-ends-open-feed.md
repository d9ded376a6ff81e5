# restore-ends-open-feed

**As it stands:** fixed. A feed that was open, without a hold, during a restore of all keys might never resume.

**Found by** an independent test of backups, on 252a0406.

**Cause.** The feed's node told the restore only once it saw the lock. If it was frozen just then, the first rows went past the logs.

**Fix.** A node that serves a feed notes that in a system key every ten seconds. A restore that begins within a minute of the last note goes through the logs.

**Cost.** That commit, and a slower restore just after a feed has been read.

**Test.** `a_feed_that_was_away_during_a_restore_gets_every_row`.
