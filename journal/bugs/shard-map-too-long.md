# shard-map-too-long

**As it stands:** fixed.

**How it showed.** With 160,000 shards and a round trip of 2.6 ms, each ended in `TooOld`, even for one boundary key.

**Cause.** The map was read at one version, 64 shards to a round trip, and the C API asked for all of it whatever the limit.

**Fix.** Pages are as large as a scan's answer. When the version has become too old, the list goes on at a new one, and the shard at the seam is cut so that nothing overlaps. A forward read of boundary keys passes its limit down.
`force-recover` scanned the map in one transaction for longer, and so failed after 30 s over a slow link. It now reads each page at a version of its own, and checks each shard again as it gives that up.

**Tests.** `incidents::long_shard_map`. No test had a map of more than a few thousand shards.

**Cost.** None. An estimate of the whole 40 TB still asks each shard, 32 at a time.

**Second reader.** Read the fix, and found nothing. No new attack was run.
