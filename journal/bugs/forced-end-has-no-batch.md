# forced-end-has-no-batch

**As it stands:** fixed. `force-recover` never ended, and no key could be read again. Nothing was erased. It came with the fix of [unread-batch-passes-for-same](unread-batch-passes-for-same.md).

**How it showed.** A second reader of that fix staged it. The last log of a team lacked the furthest store's own batch and the next, as a slow log does that skips some. So the recovery ended just where that store was.

**Cause.** The store could not compare its batch with the logs', and the next was the recovery's leap, which is far more than 15 s on. So it waited for others to serve its shards, and they were all as far, or behind the gap.

**Fix.** The leap follows from the end and the founding. If the next batch has the version that would follow from the store's own, the recovery ended with that very batch (`storage/follow.rs`).

**Test.** `stores_go_on_from_the_end_of_a_forced_recovery_although_no_log_has_that_batch` fails without it, on five of five seeds.

**Cost.** None. No message or format changes.

**A store that stays off until the cluster has been founded once more** was refused. A founding now records [the last batch that it keeps of each ancestor](../foundings.md#which-founding-serves), so its node follows any descendant, and its store is judged by that batch.

**Second reader,** by reading only. The new case needs the number and the version of the store's batch to be those of the recovery's end. That is all that a log's answer would have shown, so it admits no dropped history that the comparison would refuse.

**Second reader,** by running that story with more faults after the command, on 32 seeds each: 25 power cuts of single machines, four of the whole cluster, or all stores off for a minute. The cluster always served the kept row again.
A store of a dropped history was tried only by the existing stories.
