# old-index-clear-taken-for-damage

**As it stands:** fixed, before any release.

**How it showed.** By reading, and then in a test: a sound store that still served from RocksDB's index flushed a range clear, and failed as corrupt with "value file 18446744073709551615 is missing".

**Cause.** A flush estimates the cleared rows from the directory of the oldest run. The run that stands for the old index has none.

**Fix.** There the estimate is one row. That is enough for a full disk to rewrite the partition, and with room it is converted anyway.

**Test.** `a_clear_of_part_of_an_unconverted_partition_is_flushed`.
