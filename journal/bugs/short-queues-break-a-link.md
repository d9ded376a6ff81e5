# short-queues-break-a-link

**As it stands:** partly fixed. Beside overloaded resolvers, a sound link was taken for broken on one seed in 400.

**Found by** the simulator, in `a_resolver_that_is_behind_causes_no_recovery_on_five_machines`.

**Cause,** by reading. A probe meets several queues that are each too short to excuse it, and together too long.

**Fix.** A ping counts as queued once it takes a sixteenth of the probe's limit longer than one on an idle connection. No test shows that cause or its cure, since any change draws the seeds anew.
