# manifest-grows

**As it stands:** fixed. It is rewritten at a megabyte.

**How it showed.** After the flushes of 50 idle days, an empty store took 135 MB, and 4.4 s to open.

**Cause.** Every flush adds to the MANIFEST, and RocksDB's default limit is 1 GiB.

**Fix.** `max_manifest_file_size` is 1 MiB. RocksDB raises that by itself for a store with many tables.

**Tests.** `an_idle_store_does_not_grow_with_its_uptime`, which failed before. It writes a long key, so that 600 flushes add as much as days do.

**Cost.** An idle store rewrites its MANIFEST about twice a day.

**Second reader.** Read the fix, and ran its tests sixteen times on a busy machine. Nothing was found.
