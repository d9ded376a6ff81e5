# long-keys-memory

**As it stands:** fixed. Memory has only the beginnings of sampled keys, and no part of a table's index is pinned.

**How it showed.** With keys of 10 kB, a node of 128 MiB had 194 MiB after 800 MiB of rows, and 167 after a restart.

**Cause.** Each value file had 64 whole keys in memory as its sample, and three more as bounds. And with keys that share a long prefix, the pinned top levels of the tables' indexes grew with the data.

**Fix.** A sample is known by its first 48 bytes and a keyed hash of 128 bits. A clear finds its samples in the index, which has them whole. A file's bounds are widened to 256 bytes. Index blocks are all evictable.

**Tests.** `long_keys_take_no_more_memory_with_more_data`, which failed before. No earlier test had both long keys and much data.

**Cost.** A read that reaches RocksDB looks up to two more blocks up in the cache for each table, and a write of a key whose first 48 bytes are a sample's is hashed. Neither was measured. The layout is the same.

**Second reader.** Read the fix, and ran its tests sixteen times on a busy machine. Nothing was found.
