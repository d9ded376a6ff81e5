# restore-audit-rereads-log

**As it stands:** open. A restore that is interrupted after some gigabytes of log does not go on where it stopped, as the guide says, in any useful time. The result is never wrong.

**How it shows.** With `--overwrite`, it begins again: from about 2 GB of replayed log if the snapshot is small, and from about 45 GB if it has a terabyte.
Without, it first reads that log once for each 256 MB of changes, where each key counts 128 bytes more: 50 GB are read some 200 times, or more often if rows are small. These figures are computed, not measured.

**Cause.** The fix of [restore-resumes-stale](restore-resumes-stale.md). Its audit needs the last word on each key, the log is in the order of time, and the audit has only its memory in which to sort.

| considered | why not yet |
|---|---|
| Digests of the values, in place of the values | It gains only a constant factor, and atomic operations need the values |
| Sorting the log once, in a scratch folder | This is linear, and the fix to try. It needs a disk as large as the log, which the command does not ask for today |
| No audit for a long log | A wrong answer is worse |

**Test.** `a_restore_that_has_replayed_many_stages_of_log_goes_on` is expected to fail.

**To avoid it,** pass `--overwrite`, which takes the faster way, or keep the log short by `--snapshot-every`.
