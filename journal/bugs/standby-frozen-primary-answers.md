# standby-frozen-primary-answers

**As it stands:** fixed. A primary that was frozen through a failover answered on waking, despite a witness.

**Found by** a review of the standby, by reading. An independent test then showed it on real processes.

**How it showed.** A stale read and an acknowledged commit, ten seconds after the new primary had committed.

**Cause.** The primary served on its own word up to a limit in versions, and a failover only waited for that to pass. Versions stand still in a freeze, and a link that heals raises the limit. Feeds and the system priority were not held to it at all.

**Fix.** Every answer to an application needs a confirmation that was asked for after its request: see [the decision](../site-fence.md). The limit is now a payload's deadline, and holds feeds too. Only a node's own client is exempt, and says so in its request.

**Test.** `a_primary_that_was_frozen_through_a_failover_answers_nobody_on_waking`, and the model's flaw `ConfirmsItself`.

**Cost.** With a witness, each read version and commit takes a round trip to the nearer of the standby and the witness, and up to 5 ms more. A primary that reaches neither stops at once, and not after `--max-lag`.
