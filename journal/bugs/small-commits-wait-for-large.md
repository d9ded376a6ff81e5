# small-commits-wait-for-large

**As it stands:** open. On a narrow network, a commit of megabytes can hold small commits up for over two seconds. No answer is wrong, and the promise of progress holds.

**How it showed.** A second reader played `a_large_commit_is_served_on_a_narrow_network_beside_small_ones` on seeds 1 to 20. It failed on 10 and 16, where small commits waited for 2.7 s and 2.2 s.
Both had nine machines, links of 100 Mbit/s and buffers of 256 kB, and no recovery. We have not seen it on real nodes.

**Cause.** Not found, and no fix has been tried. It may be that of [long-queues-delay-heartbeats](long-queues-delay-heartbeats.md), where several senders meet at one link.

**Test.** `small_commits_do_not_wait_for_a_large_one_on_nine_machines_with_a_narrow_network` is expected to fail.
