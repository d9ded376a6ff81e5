# write-off-erases-standbys-copy

**As it stands:** fixed. A write-off at the primary was shipped as a clear, and erased the last copy of those rows.

**Found by** an independent test of the standby, on real processes.

**How it showed.** The standby went from 600 rows to 570.

**Cause.** The shipper could not tell a write-off from an application's clear.

**Fix.** It also reads the records of write-offs, and ends the stream before such a batch. The standby keeps its copy, and says how to go on from it or replace it.

**Test.** `a_write_off_at_the_primary_leaves_the_standbys_copy`.

**Cost.** The standby must be attached again after a write-off.
