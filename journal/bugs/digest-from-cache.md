# digest-from-cache

**As it stands:** fixed, before any release had it. A digest reads RocksDB and the value files.

**How it showed.** By reading the code. `ledgerline check` could not find a flipped bit under a value that was in memory, which in a small store is every value.
A node that is short of room erases its quarantined store once two replicas have given digests of its shards. They could have done so from memory, with damage on their disks.

**Cause.** A digest passed storage's cache of pages by calling `Engine::scan`. Then the caches moved into the engine, below that call.
The tests of damage in `cli/tests` restart the node after they flip a bit, which empties the caches.

**Fix.** `Engine::scan_stored` uses neither the resident index nor the cache of values. RocksDB's block cache and the kernel's cache can still hide damage, as they always could.

**Tests.** `check_finds_damage_under_a_value_that_is_in_memory` on real processes, and `a_scan_of_what_is_stored_meets_the_damage_under_a_cached_value`. The mutant is `digest-from-cache`.
