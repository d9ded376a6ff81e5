# old-index-revives-cleared-rows

**As it stands:** fixed, before any release. It gave wrong answers.

**How it showed.** By reading, and then in a test: a store that still served from RocksDB's index cleared all rows of a partition, and had them again after a step of upkeep.
That is what an operator does to a disk that is too full for the conversion.

**Cause.** An empty partition gives its range to the one before. That is safe with runs, which have only their own partition's rows.
But the old index is read by the partition's range, and it still has the rows that were cleared.

**Fix.** A partition that reads the old index takes no neighbour's range. The two are joined once it has been converted.

**Test.** `the_rows_of_an_emptied_partition_stay_cleared_beside_an_unconverted_one`.
