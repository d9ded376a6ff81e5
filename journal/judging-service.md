# Judging a node by the time that it costs

**As it stands:** a lost packet counts against a node only if it has held up a ping. A node whose event loop is overdue is excused for about a second by a watchdog thread.
This amends [failure-detection.md](failure-detection.md). [Later](silence-and-load.md), probes took the place of the pings, and beats that of the watchdog.

## Packet loss

The verdict went by TCP's counts of retransmissions. Those cannot tell a bad link from [a full queue](bugs/full-queue-taken-for-loss.md), so an estimator of queues excused losses beside bulk data.
It erred both ways: one run in twenty still blamed a sound node, and a lossy log beside large commits [kept its role for half a minute](bugs/lossy-verdict-is-late.md).

| rule | a bad link | a full queue | a stall |
|---|---|---|---|
| TCP's counts, with the excuse (before) | late beside bulk | blamed in 6 runs of 120 | not blamed |
| time alone: several times that of its peers (reasoned, not built) | found | blamed: its probes took 17 to 170 ms, against 0.3 to 3 | taken for a bad link |
| time that losses cost (chosen) | found | not blamed | not blamed |

Time alone is the simpler rule, but the proxy's link is full on any machine that has that role, so the role would move for ever. Nor would the sequencer's timing of logs do. It gives a fourth log
half a minute, for good reason, and says nothing of the front or of storage.

So each link counts the lesser of two numbers: the packets that it has lost, and the pings that waited for a retransmission timeout. A ping is alone on its connection, so a loss always costs it that timeout.
A burst of a hundred dropped segments counts once at most. That made room to lower the threshold from 1% to 0.5%, and 2% is now far from it. The estimator of queues, the measure of bulk, and 80 pings a second under load are deleted.

By our arithmetic, the rare late verdict at 2% was a late start. Pings began only once two links had shown a loss, among some 160 counted packets a second. Now a probe that takes three times as long as the last
casts the same doubt, and probes wait behind the losses of accepted connections too.

On real nodes, at a load of about 70 on 32 cores, `loss` named a log that lost 2% after 2.3 s, and a sequencer that lost 3% after 1.6 s, with one recovery each. Three runs of `short-queues` had no recovery.
In one of them a large commit was too old until it timed out, as in [largest-commit-has-no-margin](bugs/largest-commit-has-no-margin.md).

**Cost.** Two late probes within a second start a second of up to 800 pings. We have not measured how often that happens near saturation. A loss of 0.5 to 1% now moves roles.

Stalls, slow logs and narrow links were already judged by time, and their rules are unchanged.

## The watchdog

A thread that sent the heartbeats themselves would need each role's report across threads, and would not stop complaints, or the election that follows a busy controller. So heartbeats stay on the event loop, and
the watchdog speaks only while that loop is 50 ms overdue. It sends nothing in a calm cluster, and wakes only on role holders and the controller. Its notice holds back all three timeouts.

It cannot tell a loop that waits for a core from one that has hung, so a hung loop now keeps its roles for about a second, and not a quarter. A token bucket keeps a node that stalls again and again from hiding another's failure.
After a pause of the whole process it waits once more, or every thaw would earn an excuse.

In the simulator it is a second thread of the process, which only a pause of the whole process holds up.
