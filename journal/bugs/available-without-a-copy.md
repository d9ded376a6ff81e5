# available-without-a-copy

**As it stands:** fixed. Without a controller, a node called the cluster available although all owners of a shard were down.

**Found by** the simulator's mistakes of an operator.

**Cause.** The node only looked whether the read version rose.

**Fix.** If it does, the node also reads the shard map, and one key from each set of owners.

**Cost.** Such a status takes up to 1.5 s longer, and says unavailable if the map cannot be read in that time.

**Left.** Owners that serve one of their shards and lack another are not noticed.

**Test.** `a_cluster_without_a_controller_is_unavailable_if_a_shard_has_no_copy`.
