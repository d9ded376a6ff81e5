# renamed-back-log-stops-start

**As it stands:** open. A log's file that is renamed within its folder, and back, under a running node keeps that node from starting.

**Found by** an independent test of the last repairs, on real processes. It came with the fix of [moved-back-log-loses-commits](moved-back-log-loses-commits.md).

**How it shows.** `log-X` is renamed to `log-X.bak`, and back 8 s later. `status` and `check` pass. The next start exits, and wrongly advises another release. Deleting `log-X.bak` brings all rows back. A rotated `log-X.1` stops the start too, as it did before.

**Cause.** The node links the file back, so the second rename does nothing. The other name stays, and `log/segment_name.rs` refuses it.

No fix has been tried, and no test in the suite shows it.
