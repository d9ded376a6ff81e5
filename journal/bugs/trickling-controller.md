# trickling-controller

**As it stands:** open. If the controller's node is also a proxy, and its links carry only some 30 kB a second, a recovery can stop commits for over ten seconds. No answer is wrong.

**How it showed.** In `ledgerline-sim --progress --wide`, on one seed of 200: status waited for "the logs that may hold the last commits", which were all well.

**Cause.** As in [trickling-sequencer](trickling-sequencer.md), we think: the requests to seal the logs go on the node's usual connections, behind the payloads of the generation that is ending.
The controller does not resign, since its probes find those peers only busy.

**What a fix needs.** Connections of its own for the recovery (`controller/recovery.rs`). Those of heartbeats would do for sealing, but not for copying a tail. It has not been tried.

**Test.** None yet. It was seed 199, which any change may draw anew. A story with five proxies on five machines, commits of 400 kB and the controller's links at 30 kB a second
passed on 19 seeds, so it takes more than that. In the failing seed a commit of 10 MB was going in chunks, and a second machine was down.
