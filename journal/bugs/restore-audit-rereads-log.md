# restore-audit-rereads-log

**As it stands:** gone with the audit, since [a restore's keys are locked](../backup-at-scale.md).

**How it showed.** With `--overwrite`, a restore that was interrupted after some gigabytes of log began again. Without, it first read that log once for each 256 MB of changes: by computation, 50 GB some 200 times. The result was never wrong.

**Cause.** The fix of [restore-resumes-stale](restore-resumes-stale.md). Its audit needs the last word on each key, the log is in the order of time, and the audit had only its memory in which to sort.

**Fix.** `sorted_log` was a merge sort, whose runs are the stages of the log. The audit replays the merged runs on the range files, key by key.
That replaces the overlay, its special case for hot keys, and the estimate by which `--overwrite` began again.

| not chosen | why |
|---|---|
| Digests of the values, in place of the values | It gains only a constant factor, and atomic operations need the values |
| No audit for a long log | A wrong answer is worse |

**Tests.** `a_restore_that_has_replayed_many_stages_of_log_goes_on`, which failed before, and `a_sorted_log_of_any_size_does_what_its_lanes_do`.
On real processes, a restore that was killed after some 470 MiB of log resumed and ended in 6.4 s, with a counter and a sample of its rows right.

**Cost.** Beyond 256 MB of replayed log, resuming needs a scratch file as large as the rest, less what each stage overwrote itself, in `TMPDIR` or `/var/tmp`. Without room it fails and says so, or with `--overwrite` begins again.
The merge may take up to 256 MB more memory, or one mutation for each 64 MB of log if that is more. No format changes.

**Second reader.** Nothing was found, by reading or in 200,000 cases of the test with range clears and atomic operations. The scratch file never has a name where the file system allows, and is elsewhere made with mode 600 and unlinked before it is written. It is not encrypted.
