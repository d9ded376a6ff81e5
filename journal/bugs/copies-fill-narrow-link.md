# copies-fill-narrow-link

**As it stands:** fixed. A source sends only as much at once as meets no long queue. See also [long-queues-delay-heartbeats](long-queues-delay-heartbeats.md).

**How it showed.** In the simulator, with links of 100 Mbit/s and a megabyte of buffer for each connection. After a commit of 9.5 MB, shards moved to the sequencer's node, whose heartbeat was then late:
one recovery, and one more to bring its roles back. We have not seen it on real nodes.

**Cause.** A destination copied sixteen shards at once, in chunks of up to a megabyte, from several sources. Sources limit their own rate, but nothing limited
what was on its way to one node. Three megabytes are a quarter of a second on such a link, which is the sequencer's failure timeout.

**Fix.** The copiers shared an allowance, which [the connection's window](../bulk-transport.md) has since replaced, by asking for smaller chunks. It begins at 512 kB, and grows by a quarter in each round in which it is the limit.
A ping goes ahead of each request, and one that takes a quarter of the failure timeout halves it.

**Not chosen.** Going by the time of the chunk itself, which includes the source's disk and its own limit. And having copiers wait for room: a silent source would keep it from the others for five seconds.

**Test.** `shard_moves_cause_no_recovery_on_a_narrow_network_with_long_queues` failed before. It plays 200 seeds, and passed on 600.

**Cost.** A ping for each chunk. Many shards at once begin in chunks of 32 kB, and take fifteen round trips to reach full speed. Copies are slower from a source whose pings take over 60 ms, by distance or by stalls.

**Second reader.** Emptying one of five real nodes, with 340 MiB, took 3 s on loopback with the fix and without. With round trips of 80 ms it took 18 s, against about 6 s, judged by the progress lines.
There every ping counts as a queue, so the allowance stays at its least, and a destination copies at most 512 kB in a round trip. It is never less, so no repair starves. Each figure is of one run, on an idle cluster.
