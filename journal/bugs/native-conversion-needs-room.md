# native-conversion-needs-room

**As it stands:** partly fixed. A conversion that runs out of room gives it back. The store stays whole, but opens only under RocksDB's engine.

**How it showed.** By reading, and then in a test with an index of 10 MB and 4 MiB free.

**Cause.** The conversion writes a second, uncompressed index before it removes the first, and is part of opening. Each attempt fills the disk for a moment, reserve included.

**What a fix needs.** The node should keep the old engine until the new index fits beside the reserve.

**Test.** `a_conversion_that_fills_the_disk_gives_the_room_back` fails without the partial fix. `a_store_without_room_for_its_conversion_stays_readable` is expected to fail.
