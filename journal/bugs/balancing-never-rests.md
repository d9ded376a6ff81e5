# balancing-never-rests

**As it stands:** fixed. Balancing and merging rest for ten seconds once they have made, without a break, as many moves as would place every copy anew. Repairs and splits go on.

**How it showed.** Seed 1799431253095636 at ee025381 never came to rest while its clients wrote values of 100 kB over shards of 4 kB. In 60 s, about 400 shards were moved 13,113 times for balance and 1,811 times to be merged. Nothing was lost.

**Cause.** Each move lowers the sum of squared weights, so balancing ends if the loads stand still. Here one value was a tenth of a server's share, and came and went between two surveys.
A hot range that keeps jumping would do the same to a real cluster.

**What failed.** We first let the simulator leave out the operator's mistake in such a seed. A second reader found that weaker, and it was undone.
A least size for a move was not built: most of those moves were tiny, but in a large store every shard is a tiny part of a share.

**Test.** `loads_that_change_faster_than_shards_move_are_not_chased_without_rest`.
