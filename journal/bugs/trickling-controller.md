# trickling-controller

**As it stands:** fixed, unless every node is such a proxy. If the controller's node was also a proxy, and its links carried only some 30 kB a second, a recovery could stop commits for over ten seconds. No answer was wrong. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** In `ledgerline-sim --progress --wide`, on seed 199 at 2b590f4: status waited for "the logs that may hold the last commits", which were all well.

**Cause.** As in [trickling-sequencer](trickling-sequencer.md): the requests to seal the logs go on the node's usual connections, behind the payloads of the generation that is ending.
The controller did not resign, since its probes found those peers only busy.

**Fix.** Once sealing has taken a second, the controller pings each log on the usual connection. If that takes two seconds, and a ping on the connection of heartbeats passes it, the controller resigns (`resignation.rs`).
Only sealing is watched: a large tail fills the links by itself, and a resignation would throw that work away.

**Since then** that fix is gone: seals, votes and the swap use [the probes' connections](../silence-and-load.md), which are always open.

**Not chosen at first.** Connections of its own for the recovery. Elections and the swap would need them too, and each would have to be dialled when the network is at its worst.

**Wrong guess.** A first story, with many small commits, passed: probes then found the links broken, and the controller resigned for that. It takes a few payloads of just under the size that goes in pieces.

**Tests.** `a_recovery_does_not_wait_behind_the_payloads_of_the_controllers_own_node` and `commits_resume_if_a_log_dies_while_the_controllers_links_are_full_of_payloads` failed before, on four of four seeds.
The second also showed [blamed-machine-keeps-role](blamed-machine-keeps-role.md).

**Cost.** One more election, after about three seconds, where a queue of two seconds would soon have cleared by itself.

**Second reader,** by running, with and without the resignation. No loop of resignations showed. After a power cut, with stores catching up over links of 30 to 300 kB a second, it made recoveries at most 1.4 seconds longer, in 81 runs.
It does not help if every node is a proxy with such a queue: the recovery then took 47 seconds either way, which is what the links needed for the payloads.
`a_recovery_does_not_wait_behind_the_payloads_of_every_node` shows that, and is expected to fail. Not tried yet: every proxy of the ending generation could hang up on its logs.
