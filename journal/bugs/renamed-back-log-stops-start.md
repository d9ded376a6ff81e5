# renamed-back-log-stops-start

**As it stands:** fixed. A log's file that was renamed within its folder, and back, under a running node kept that node from starting.

**Found by** an independent test of the last repairs, on real processes. It came with the fix of [moved-back-log-loses-commits](moved-back-log-loses-commits.md).

**How it showed.** `log-X` was renamed to `log-X.bak`, and back 8 s later. `status` and `check` passed. The next start exited, and wrongly advised another release. A rotated `log-X.1` stopped the start too.

**Cause.** The node linked the file back, so the second rename did nothing. The other name stayed, and `log/src/segment_name.rs` refuses it.

**Fix.** A file that is still in the folder is renamed back, and so never has a second name there.

**Not taken.** To copy every lost file from its descriptor, and delete the linking: the moved file is then a stale one, and moving it back just before a power cut loses commits again.
To have the log write the segment anew under another name avoids that, but registers and identities would still need the present way.

**Left.** A file such as `log-X.bak` that a person has copied, or renamed while the node was down, still stops the start, which names it. It may be the only copy of its commits.

**Test.** `a_file_that_is_renamed_within_its_folder_is_left_with_its_own_name_only` failed before.
