# unassigned-last-copy-erased

**As it stands:** fixed. It erased the last copy of confirmed rows, and took the loss of all the owners that the shard map names.

**How it showed.** It was found by going through [all that erases rows](../storage-damage.md#what-erases-rows), and then shown in the simulator in two ways.

- A shard had moved in a history that `force-recover` dropped, and its earlier owners were lost. The map that was kept gave the new owner nothing, so it deleted its store as soon as it had quarantined it.
- An owner was away, and was replaced. Then the three others were lost. When it came back, it deleted its store, which lacked only the last minutes.

**Cause.** A server erased whatever the map did not give it. The map lets a server go only when others have their copies. But that may have been long ago, and a map of another history never did.

**Fix.** After each start, and after 16 s without a reading of its assignment, a server drops, wipes and discards nothing until each shard that it has, and is not assigned, is served by a node that the map names (`storage/surplus.rs`).
That node must have it in its live store, and answer at a fresh version. A store that cannot be read counts as having every key. After a wait, all shards are asked about again.
Meanwhile the server takes shards, counts as a copy, and keeps the rest up with the stream. Its log names the keys. A write-off ends the wait.

This replaces the guard of [guessed-id-erases-store](guessed-id-erases-store.md), and its file.

**Options that lost.**
- To ask before every drop. That costs a bulk load more writes, and the word of a map that is being watched is only seconds old.
- To take no assignment meanwhile, as that guard did. One lost shard would keep such nodes from counting for all their others.

**Wrong guess.** After a gap, the check first went by the assignment from before it, and so passed at once. The story of the former owner showed that on 8 of 20 seeds.

**Tests.** `a_store_is_not_erased_on_the_word_of_a_map_that_a_forced_recovery_has_set_back` and `a_former_owner_keeps_its_store_if_those_that_have_replaced_it_are_lost` failed before. The mutants are `identity-guess-believed` and `shards-late-map-believed`.

**Cost.** One look-up and two requests to each replica for every such shard, one shard after another. With a store that cannot be read, that is every shard of the cluster: in the simulator, at round trips of 0.5 ms, 28 s for 10,000 and 110 s for 40,000. A node that returns after it was replaced has such a store.
While one of them has no sound replica that answers, the node frees no space by dropping shards or deleting its quarantine. No message or format changes.

**What was left, and is closed** by [the gate](../erasing.md). The rows were only kept until a write-off, which then had them deleted. They are now set aside, and `ledgerline salvage` prints or loads them. The cluster cannot use them by itself, since the commits between that store and the logs are gone.
A map under 16 s old was still believed: `a_range_is_not_dropped_on_the_word_of_a_map_that_is_seconds_old`. Every drop now asks the shard's nodes, so the fix above and its file are gone, and its first option has won after all.

**Second reader,** by running. A write-off cleared a kept copy even if it was up to date: [write-off-clears-kept-copy](write-off-clears-kept-copy.md).

A write-off did not always end the wait. Two new owners that were short of room, each with a store that cannot be opened, waited for each other's shard for ever:
`new_owners_that_are_short_of_room_do_not_wait_for_each_other` failed on three of three seeds. A shard that is marked as written off now counts as served.

With a patch that kept every node from erasing for up to 20 s at a time, again and again, 300 seeds of the simulator passed. So they found no kept range that was served stale, or wrongly counted as a copy.
