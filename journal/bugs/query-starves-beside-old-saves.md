# query-starves-beside-old-saves

**As it stands:** gone, since [protocol 13](../stop-and-restart.md#protocol-13) refuses the clients of those layers. The conflicts and their tests went too. While programs with the layers of protocol 11 kept saving in a store, a rebuilt program's transaction that queried it and wrote might never commit.

**Found by** an independent test of the changes to cursors, feeds and holds, on real processes.

**How it showed.** Four old programs saved their own records 130 times a second, with the same version of the index. Five of six transactions that queried, worked for 20 ms and wrote lost all 20 attempts.

**Cause.** The fix of [query-misses-concurrent-save](query-misses-concurrent-save.md) made a query conflict with every save of protocol 11, through the counter of changes.

**Fix.** If all records have the index's version at the read version, then the first save without it either replaces a record, and so takes one from that version's counter, or raises the counter of records. The query conflicts on just those two.
This release adds to both without a conflict, and its saves conflict with `usage` on the counter of bytes. An index that has no version, or is not built, still goes by the counter of changes.

**What was left.** A new record with the index touches every counter that one without it does, and a conflict cannot ask for a key that was not written. So no set of keys lets the first pass and stops the second, and a wrong answer is worse than a retry.
Rebuild the programs that write a store before those that query it in transactions that write.

**Tests.** `a_query_on_a_built_index_conflicts_with_no_earlier_protocols_edit_that_keeps_its_version`, and the mutant `layers-query-misses-old-saves`. `a_query_conflicts_with_no_earlier_protocols_new_record_that_has_its_index` is expected to fail.
