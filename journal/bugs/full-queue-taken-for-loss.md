# full-queue-taken-for-loss

**As it stands:** fixed, by [judging the time that losses cost](../judging-service.md). All but the last paragraph below is of the earlier rule.

**How it showed.** On five real nodes, with links of 100 Mbit/s that drop what passes 20 ms of queue, and commits of 9.9 MB: the proxy's node "loses packets", two seconds after the first began.
It depends on luck: one of three more runs showed it. So the one run of ce14c02 that passed is no sign of a regression.

**Cause.** We logged every probe. As the pieces set out for the logs, TCP overshot the queue, and lost 30 to 120 packets at a time on all four links. That was far over 1% of the first second,
although only 0.15% of a whole run. Meanwhile every probe took 17 to 170 ms, against 0.3 to 3 without the commit.

**Fix.** A link that is at fault loses packets with no queue. So each link remembers its quickest probe. Once three have taken 10 ms and a quarter longer, with no prompt one between,
nothing since the last prompt one counts, until the next. A probe of over 200 ms may have been lost itself, and says neither. All this holds only within 5 s of the node carrying 2 MB in a second, and a delay that lasts for 30 s counts as distance.

**Wrong guess.** That 10 s would do. A sixth of the story's seeds then failed, in the third commit.

**Tests.** `large_commits_seldom_get_a_node_taken_for_lossy_on_a_narrow_network_with_short_queues` plays twenty seeds, and lets five fail. Without the fix, six of six did. For it, the simulator counts 5% of the packets that meet a full queue as lost,
and delays none. The scenario `short-queues` has real queues, and four runs of four had no recovery. At a load of 100, `loss` still named a lossy sequencer and a lossy log, with one recovery each.

**Still open.** 6 seeds of 120 fail. Our guess is that the queues of several peers are full while another peer is prompt. Not counting for 200 ms more after a queue has drained did not help: 2 seeds of 140 failed, so that was left out.
`queues_that_overflow_never_get_a_node_taken_for_lossy` searches, and is expected to fail.

**Cost.** A node that does lose packets is not named while it moves bulk and all its probes are 10 to 200 ms late, whether for a queue or for its own work. If its link has become that much slower too,
the verdict waits until the bulk has ended for 5 s, or for up to 30 s.

**Limits.** A queue of under 5 ms is not seen. And 100 Mbit/s is barely enough for 10 MB: on overbooked cores such a commit can be [too old again and again](largest-commit-has-no-margin.md), with no recovery. One run of three had that before the fix, and one of four after.

**Second reader.** The first fix took any load for an excuse, with no end. A sequencer whose link became both lossy and 15 ms slower then kept its role for 28 s on one seed, and for all 30 s on two, while `status` named no loss. Before, it took 1.4 s.
So now only bulk excuses a delay, and the verdict on a sequencer or a log takes 1.0 to 2.2 s again. `a_sequencer_whose_link_becomes_both_lossy_and_slow_loses_its_role` fails on six seeds of six if any traffic counts as bulk.
Of the same 120 seeds with short queues, 4 failed before that change and 6 after. To tell bulk by the probes' counts of packets was worse: 12 of 100 failed, and a log with many small commits still had the excuse.
Busy cores, and a network whose round trips vary from 15 to 45 ms, did not delay the verdict even with the first fix.
On real nodes, with the change, three runs of `short-queues` had no recovery, and `loss` named a lossy sequencer within about a second.

**Second reader** of the two stories, by reading and one run. If one seed in twenty fails, the count fails by chance after one change in 3,000. The first bug, which failed every seed, cannot pass it.

**Tests now.** `queues_that_overflow_never_get_a_node_taken_for_lossy` must pass on the count's twenty seeds, and replaces it. Once, it passed on 520. The simulator's full queues delay no packet, so only `short-queues` can show a ping that one drops.
