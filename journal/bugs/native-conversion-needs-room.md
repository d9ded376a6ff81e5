# native-conversion-needs-room

**As it stands:** fixed. A store serves from its old index, for reads and writes, until there is room to convert it. That takes a few tables' worth.

**How it showed.** By reading, and then in a test with an index of 10 MB and 4 MiB free.

**Cause.** The conversion writes a second, uncompressed index before it removes the first, and is part of opening. Each attempt fills the disk for a moment, reserve included.

**Fix.** The old index is read in place, as the oldest run of each partition. Partitions are rewritten in key order, and each checkpoint empties the tables that they have passed.
A conversion begins only if the index's growth and one table of each level fit beside the reserve. A first fix left such a store with RocksDB's engine, which could then never have been deleted.

**Test.** `a_store_serves_from_its_old_index_until_there_is_room_to_convert_it` and `an_index_is_converted_in_a_third_of_its_size_and_again_after_a_crash`.
