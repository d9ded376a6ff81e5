# balancing-onto-blank-owners

**As it stands:** fixed. Sound shards lost every copy, until the hidden folders were started again.

**How it showed.** An outside check ran a shard's three owners for a minute on empty data folders, and then mounted their volumes over those. In 5 runs of 13, other ranges then had no copy.

**Cause.** The three new nodes were the emptiest, so balancing and repairs gave them shards, and some shards all three.

**Fix.** While a shard has no whole copy, balancing waits, and no shard goes to its owners, or to new nodes at their addresses or on their machines: [shards without a copy](../shards-without-a-copy.md).

**Tests.** `owners_without_their_volumes_get_no_shards_and_the_logs_wait_for_them`, `new_nodes_on_the_machines_of_a_stranded_shard_get_no_shards_while_repairs_go_on`
and `moves_that_are_under_way_to_the_owners_of_a_stranded_shard_are_called_off`. The mutant is `stranded-owners-get-shards`.

**What no system could reach.** Three nodes may run without their volumes and share no shard, or lose them one by one. No shard is then without a copy, and they are refilled.
Until the volumes are mounted, that is the same in every input as three disks that were replaced, which must be refilled. So to mount three volumes over running nodes' folders at once is to take three disks away.
The rows are in the hidden folders. One at a time, with `status` healthy in between, loses nothing.
