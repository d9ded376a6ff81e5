# reindex-resyncs

**As it stands:** fixed. Adding an index made every device sync every record again.

**Found by** writing a note service from the guide. With no edits, a current device got 5,000 changes.

**Cause.** `reindex` renewed a record's entries by saving it.

**Fix.** A renewal [keeps the record's stamp and revision](../record-layer.md#building-an-index-without-a-change).

**Test.** `builders_that_keep_dying_each_go_on_from_where_the_last_stopped`.
