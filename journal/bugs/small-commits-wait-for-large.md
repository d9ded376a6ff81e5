# small-commits-wait-for-large

**As it stands:** fixed. On a narrow network, a commit of megabytes could hold small commits up for over two seconds. No answer was wrong.

**How it showed.** A second reader played `a_large_commit_is_served_on_a_narrow_network_beside_small_ones` on seeds 1 to 20. It failed on 10 and 16, where small commits waited for 2.7 s and 2.2 s.
Both had nine machines, links of 100 Mbit/s and buffers of 256 kB, and no recovery. We have not seen it on real nodes.

**Cause.** The commit makes shards split and move while its entry is still on its way to some storage servers. Each new assignment made such a server subscribe anew. The abandoned entry went on filling the connection,
so the new one's announcement was late, and the cursor asked all four logs. Before any had delivered, the next assignment came. Those servers stayed seconds behind, and the proxy slowed all commits for the backlog.

**Fix.** A server takes up a new assignment only once an entry that has been announced has come, or after 3 s (`Shared::after_large_entry`).

**Not chosen.** To ask no other log while any large reply is arriving on the connection. Behind an abandoned one on a link that trickles, each return to that log would cost 3 s.

**Wrong guess.** That the cause was that of [long-queues-delay-heartbeats](long-queues-delay-heartbeats.md). It was rather one of that bug's causes.

**Test.** `small_commits_do_not_wait_for_a_large_one_on_nine_machines_with_a_narrow_network` failed before, and plays 600 seeds. In the story that showed the bug, 6 runs of 100 failed before, and none of 400 after.

**Cost.** A shard move may wait for one entry of over 512 kB, for up to 3 s.

**Second reader.** By reading, the change only delays when an assignment is taken up, as a slow reading of the map would. Assignments keep their order, and the stream is filtered by the ranges in force, as before.
The wait ends 3 s after the announcement even if the cursor has been dropped, so no move can hang on it. An entry that takes longer than that can still be begun again.
