# short-queues-break-a-link

**As it stands:** partly fixed. Beside overloaded resolvers, a sound link was taken for broken on one seed in 400.

**Found by** the simulator, in `a_resolver_that_is_behind_causes_no_recovery_on_five_machines`.

**Cause,** by reading. A probe meets several queues that are each too short to excuse it, and together too long.

**Fix.** A ping counts as queued once it takes a sixteenth of the probe's limit longer than one on an idle connection. No test shows that cause or its cure, since any change draws the seeds anew.

**It came back** on seed 120 of that story, once other changes had drawn the seeds anew. The overloaded node's own probe ran out, while its peers found it only busy. We did not trace where the probe waited.

**Second fix.** A node waits once more if the peer has answered other requests meanwhile, and a ping on a spare connection is prompt. A bystander does not, since nobody probes it in turn. That seed fails without this, and passes with it on the same course of events.

**Cost.** If only the peer's way back is broken, this end finds that a second later. The peer's own probe is as quick as before.
