# lossy-verdict-is-late

**As it stands:** fixed, by [judging the time that losses cost](../judging-service.md). All but the last paragraph below is of the earlier rule.

**How it showed.** At 9d21692, the lossy machine's story failed on seed 27, and on no other of 223. With 3% loss we then timed 700 seeds: 2.3 s on average, over 4 s on four, and 5.2 s at worst.

**Cause.** The verdict needs a loss of 1% without the two worst links. A node counts only the connections that it has dialled, and a log dials nobody but by probes.
So it goes by some 160 packets a second, and by chance those can show too little for seconds.

**An attempt that failed.** We doubled the probes while three links had just lost a packet. The mean fell to 2.27 s, and the worst of 700 seeds still took 4.8 s, so that was left out.
Our guess is that each loss holds up its link's probes, so that more of them mostly wait.

**What the traces showed.** That guess was wrong: probes were hardly held up. Load is noticed only after a second or so. From then on the log sent 130 packets a second, and 260 after its first loss.
Two links' losses are set aside, and what was left of 2% stayed under 1% for up to ten seconds.

**Fix.** Under load or suspicion, each probe brings one ping on another link. While two links or more lose packets it brings four, on spare connections, where a loss holds up no role. The rule for the verdict is as it was.
Bystanders, crowds and nodes behind a full queue add none. With 2% lost, over 200 seeds:

| | median | worst | over 5 s |
|---|---|---|---|
| before | 2.6 s | 10.3 s | 9 |
| four pings only | 2.2 s | 4.7 s | 0 |
| and one under load | 2.2 s | 3.7 s | 0 |

**Not chosen.** Counting accepted connections too. It would about double the packets, since much of a log's own traffic goes to the two links that are set aside, and it needs the runtime to learn who has dialled.

**Tests.** `a_log_that_loses_two_packets_in_a_hundred_seldom_keeps_its_role_for_five_seconds` plays 200 seeds, and lets four be late, where nine were before.
`a_log_that_is_lossy_and_slow_beside_large_commits_loses_its_role_within_five_seconds` is expected to fail.
So is `a_log_that_loses_two_packets_in_a_hundred_loses_its_role_within_five_seconds`, which searches for a late verdict at 2%, whose cause may be another. It last took ten minutes to find one, so it runs only with `--ignored`.

**Cost.** Under load, up to 80 pings a second from each role holder, and 200 just after a loss. A node with two lossy links sends 800, and opens a connection to each peer that it probes. No message has changed.
The verdict is still a matter of chance, and the nearer a loss is to 1%, the later it comes.

**Second reader.** Of the seeds from 100 to about 700, one was still late, so the bug is open again. We did not trace it, and tried no further fix. With 3% lost, the lossy machine's story passed on 81 more seeds, from 147 on, before the last change to full-queue-taken-for-loss.
With 3% or 10% lost both ways on only two links of the sequencer, six runs named no node as lossy. Crowds were not tried.
By reading, the pings to a frozen peer are bounded: each frees its slot when it is dropped, they end once the link counts as broken, and a connection that stays silent is closed after five seconds.

**Lossy and slow, under bulk.** Here the verdict is often late, as the cost of [full-queue-taken-for-loss](full-queue-taken-for-loss.md). A second reader timed how long a node kept its role with 3% lost and its links 15 or 60 ms slower, on two seeds each:

| beside small commits | sequencer | log |
|---|---|---|
| nothing | 0.8 to 1.4 s | 1.5 to 1.7 s |
| 100 KB, with pauses of 0.1 s | 1.0 to 1.9 s | 2.5 to 8.0 s |
| 400 KB, with pauses of 0.1 s | 1.4 to 8.2 s | 18 to 31 s, and one run was not finished |

With 250 ms it always took 3.1 s or less. No sound node was named. No fix was tried.

**Second reader** of the two stories, by reading, and by one run of the count. At one late seed in 600, it fails by chance after one change in 40,000. The first bug would pass it one time in 40, against one in 170 before.
The search for a late seed found one after 286 s on a busy machine, so that rate may well be lower.

**Tests now.** Both stories that were expected to fail must pass, and the one with 2% allows no late seed among its 200. That replaces the count. Once, we played 5,200 seeds of it, and 26 of the other: none was late.
