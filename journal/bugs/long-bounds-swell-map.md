# long-bounds-swell-map

**As it stands:** fixed. A shard with long bounds may be larger than `--shard-size`, so that the bounds of one server's shards take a few megabytes at most.

**How it showed.** As a lead, and then in the planner's model: with keys of 10 kB and 256 GB of data, a server had 14 MB of bounds after two minutes, and shards were still being split.
We did not see a cluster fail by it. A simulated one with 2,200 such shards worked. By arithmetic, a terabyte has 80 to 160 MB of them. A server must read those within one transaction,
from three servers that all others ask too, and the distributor of 40 TB would keep gigabytes.

**Cause.** A shard's bounds are whole keys, and its size took no account of them.

**Fix.** `Planner::shard_limit`: a shard may be as large a part of a server's fair share as its bounds are of a mebibyte. A map that is too large already shrinks by the usual merges.

**Not chosen.** Cutting at the shortest prefix that parts two keys. That does nothing for keys that share a long prefix.

**Test.** `the_bounds_of_a_servers_shards_are_few_megabytes_although_its_keys_are_long` failed before. No test had both long keys and much data.

**Cost.** With a terabyte on each server, keys of over 125 bytes give larger shards: 2 GB for keys of 1 kB, and 20 GB for 10 kB. One such shard takes that much longer to move.

**Second reader.** It eases no fault test. A temporary trace of any limit above `--shard-size` stayed empty through every story, 300 plain seeds and 40 wide ones, so only the planner's model tests the rule.
By arithmetic, the harness's shards of 1 MiB would grow only with a gigabyte on each server and bounds of a kilobyte. By reading, no merge is undone by a split, since both go by the bounds of the joined shard.

Its commit, 00f5255, also has by mistake the first half of the fixes of [large-commit-narrow-network](large-commit-narrow-network.md), [sound-log-blamed](sound-log-blamed.md) and [slow-resolver-loop](slow-resolver-loop.md): all that is outside `distributor/` and `cli/`.
