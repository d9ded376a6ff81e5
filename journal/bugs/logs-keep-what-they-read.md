# logs-keep-what-they-read

**As it stands:** fixed. A log kept up to four large batches of each generation that it had read back from its disk, outside every share of its memory. That could take a node with several roles past `--memory`. No answer was wrong.

**How it showed.** Beside ten writers of 9.9 MB, a node of 256 MiB peaked at 271 ([payloads-pass-budget](payloads-pass-budget.md)). In two new runs with a frozen proxy, a log had 67 and 106 MB of such batches. Its whole share is 9 MB.

**Cause.** A log reads its archive a *span* at a time, and kept the last four for other readers. A span is a megabyte, unless one batch is larger. They were kept by count, and for each generation, until that was trimmed or read again.
Storage that is behind, and searches for commits, read through every generation of the last half minute.

**Fix.** [`archive.rs`](../../crates/log/src/archive.rs). Beside the newest span and those that a reader waits for, 3 MiB are kept at most. Twice a second, all that nobody waits for are freed. The queue `log_read_back_bytes` shows what is held.

**Test.** `a_log_does_not_keep_the_large_batches_that_it_has_read_back`: a log held 42 MB before. It rests on the log's own count.

On real processes, a log had 22 to 31 MB at most in four runs with the fix. The largest node peaked at 218 to 246 MiB in seven, and at 245 to 256 in four runs without. Those with the fix also had that of [large-commits-outrun-storage](large-commits-outrun-storage.md).

**Cost.** No format or message changes. Readers that are behind, and not in step, read a large batch from the disk once each.

**What it does not cover.** No new run passed the budget, with the fix or without, so this need not have been the only cause of the 271 MiB. Readers at different places still each hold a batch while it is read and sent,
which counts among the node's few large transactions, and has no bound of its own.

**Second reader.** By reading, a span that a reader waits for is never freed, and one that is freed is only read again. The seeds of [searches-read-large-commits](searches-read-large-commits.md) ran with no cache of batches, so they read through this code, and passed.
The 271 MiB were not reproduced, so nothing shows that they are fixed. The README and the leads tell of them again.
