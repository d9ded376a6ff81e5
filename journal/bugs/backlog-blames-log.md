# backlog-blames-log

**As it stands:** fixed. When the load filled the links of several proxies, a sound log could be blamed, which cost a recovery.

**Found by** the simulator: `links_that_the_load_fills_are_no_failure` failed once other changes had drawn its seed anew. It then failed on 10 seeds of 40. We do not know its rate before.

**Cause.** The sequencer gives up a proxy's oldest payload if three logs do not have it within two to three failure timeouts. The proxy then blamed a log at once, although its other payloads were getting through.

**Fix.** A proxy with more payloads in flight blames no log until it has committed none for 1.5 s. The payload's commits are retried, as before.

**Cost.** Under load, a proxy whose links to the logs break can complain about a second later. One whose links are very narrow, but still carry a payload every 1.5 s, blames no log at all: see [the leads](../leads.md#from-the-tests-at-69a356c2-and-later).

**Test.** That story, unchanged, passes on all 40 seeds.
