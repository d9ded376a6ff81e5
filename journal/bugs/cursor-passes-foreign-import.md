# cursor-passes-foreign-import

**As it stands:** fixed. After an import of another cluster's export, `changes` accepted an older cursor of this cluster.

**Found by** an independent test of the clients.

**Cause.** Any version below the export's counted as one that the rows had passed through.

**Fix** and **test.** Those of [sync-cursor-misses-restore](sync-cursor-misses-restore.md). `a_device_goes_on_in_another_cluster_only_from_a_cursor_that_it_has_got_there` has an import on real processes.
