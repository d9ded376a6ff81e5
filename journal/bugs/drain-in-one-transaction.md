# drain-in-one-transaction

**As it stands:** fixed.

**How it showed.** 4,000 rows took 12 s and 195 MiB, and ended with error 1007.

**Cause.** Each read walked over all earlier clears, and noted a conflict range for each gap between them. It also walked over all clears beyond its end, looking for the transaction's own rows.

**Fix.** The index of writes remembers the spans in which a read found no row, and those whose conflict ranges are noted. A read leaps over both. They are part of the index, so a read
that is polled late still has those of its own time. A fetch reaches over 64 clears at first, and twice as many each time.

**Not taken.** Conflicting on the whole span would be simpler, but would also conflict on the cleared keys, which FoundationDB does not.

**Tests.** `draining_a_range_notes_a_few_bytes_for_each_row`, in four ways, and `a_short_read_passes_over_no_clears_that_lie_before_it_or_beyond_it`. The model test checks that conflict ranges stay exact.
