# log-copies-narrow-link

**As it stands:** fixed. On a narrow network, [copying a retired log](held-logs-not-copied.md) could cause a needless recovery, and on a very narrow one it never ended. No answer was wrong, and status told of the missing copies.

**How it showed.** In the simulator, with four held commits of 9.5 MB and two logs destroyed. At 100 Mbit/s the team healed, but on 5 seeds of 16 a log of the current generation was replaced as too slow.
At 12 Mbit/s there were four recoveries in 150 s, and the team stayed short. We have not seen it on real nodes.

**Cause.** `FetchRun` sent a batch whole, over the connection that commits use too. `log/repair.rs` waited five seconds for it, and then asked for all of it again.

**Fix,** which [a paced reply](../bulk-transport.md) has since replaced. A run goes in pieces, one at a time (`log/runs.rs`). They begin at 16 kB and double up to a megabyte, and one that takes 10 ms longer than a ping halves them. After each, the link is left idle for one and a half times as long. The five seconds are now for each piece.
The source keeps the encoded run meanwhile. A checksum of the whole keeps pieces of two different runs from being joined.

**Wrong guess.** That small pieces would do. With pieces of 20 ms and no pauses, the source and the destination were found slow as logs on 8 seeds of 20.

**Tests.** `copying_large_held_commits_causes_no_recovery_on_a_narrow_network` plays both speeds, and then reads from the copy alone. `large_held_commits_are_copied_on_a_narrow_network` now makes its copy,
and the feed with which it ends showed [feeds-fill-narrow-link](feeds-fill-narrow-link.md).

**Cost.** `FetchRun` has another form in protocol version 10. A copy takes only two fifths of a narrow link. A turn of copying takes five more round trips to reach full speed. A source keeps runs in up to half of its cache of batches, and one more, and beyond that sends askers to its teammates.
A run whose connection breaks is begun again.

**Second reader.** By reading, pieces of different runs cannot be joined, whether the source restarts, trims or serves two copiers, and no offset or size panics.
But a source kept up to 16 MB and a run outside the memory shares, and read as many runs at once as it was asked for. Now it makes one at a time, and the cache of batches gives up the room.
The run that passes that room counts among the node's few large transactions, so a small node serves one large run at a time (`a_small_node_keeps_one_large_run_at_a_time_for_those_who_copy` failed before).
Before that change, real nodes of 128 MiB copied six held commits of 9.9 MB in 12 s at 400 Mbit/s, and peaked at 89 MiB.

**Second reader** of that change, by reading only. Nothing was found. Kept runs and staged payloads each take at most half of the share from the cache, so its size cannot go below zero.
