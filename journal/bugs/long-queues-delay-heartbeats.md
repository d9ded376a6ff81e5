# long-queues-delay-heartbeats

**As it stands:** open. On a narrow network with long queues, a commit of megabytes can cause a needless recovery. No answer is wrong, and commits go on.

**How it showed.** In the simulator, on nine machines with links of 100 Mbit/s and a megabyte of buffer for each connection, once [copies-fill-narrow-link](copies-fill-narrow-link.md) was fixed.
A commit of 9.5 MB led to a recovery in 4 of 60 runs, and small commits waited for over 2 s in another. With buffers of 256 kB, 60 runs of 60 passed. We have not seen it on real nodes.

**Cause,** by reading three traces. Each sender is now paced by itself, but several can meet at one link, where a heartbeat waits behind a megabyte from each:
a proxy's chunks beside its pieces, a log's large entry for several storage servers, and one source's chunks for many destinations.

**What a fix needs.** One allowance for all that a node sends in bulk, and one for all that it asks for. It has not been tried. A network that queues each connection by itself, as Linux's `fq_codel` does, should not show it.

**Test.** `a_large_commit_causes_no_recovery_on_nine_machines_with_long_queues` is expected to fail. It also plays buffers of 2 MB, since with one, all its seeds may pass by chance.

**Second reader,** by running. With a megabyte, three and five machines passed 160 runs of 160, so their stories now play both sizes. Nine machines failed 5 of 160.

**Since [small-commits-wait-for-large](small-commits-wait-for-large.md) was fixed,** 2 runs of 600 fail with a megabyte, where 3 of 100 did just before. In both, by their traces, one log sends the entry to three storage servers at once,
and is found far slower than its team. With 2 MB, 4 runs of 30 fail, against 5. With 4 MB the commit is not served within ten seconds, before or after.
A log could send large entries one at a time. We have not tried that, since a subscriber that freezes would then hold up the others.
