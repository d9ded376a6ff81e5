# lossy-sequencer-not-named

**As it stands:** fixed by 9c79556c. On real processes, a machine that lost 3% of its packets could keep its roles for over 30 s, and `status` did not name it. Commits went on, with pauses of up to 0.6 s. Nothing was lost.

**Found by** the scenario `loss`, which failed in 7 runs of 7 at 6002e73c, on two machines. In four, the machine was never named. In three it was, after 4 to 15 s, but `status` called the cluster healthy again 29 s later. It breaks G6, O7 and O1.

**Cause.** A loss counts only if it holds a probe for 190 ms. Since d57cb348, probes share a connection with heartbeats and with the pings of the peer's probes. So another packet soon follows a lost one, and Linux repairs the loss at once.
The nodes' reports had 0 to 1.1% of probes held, though each sends two packets that can be lost. Before that commit, pings had connections of their own.

**A wrong guess** was the rule for [loss under load](../loss-under-load.md). In the traces, no other machine lost packets on more than one link.

**Fix.** Probes have a connection of their own. With it `loss` held in 3 runs of 3, and the machine was named within 2 s. It adds a connection for each probed link, and has not run at full size.
