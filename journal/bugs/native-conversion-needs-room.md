# native-conversion-needs-room

**As it stands:** fixed. A store stays with RocksDB's engine, for reads and writes, until an opening finds room to convert it.

**How it showed.** By reading, and then in a test with an index of 10 MB and 4 MiB free.

**Cause.** The conversion writes a second, uncompressed index before it removes the first, and is part of opening. Each attempt fills the disk for a moment, reserve included.

**Fix.** A conversion does not begin unless the old index's size is free beside the reserve. It gives up at the reserve, and removes what it wrote. The engine then passes all calls to RocksDB's. So that engine cannot be deleted while such stores may exist.

**Test.** `a_store_stays_with_the_old_engine_until_there_is_room_to_convert_it`.
