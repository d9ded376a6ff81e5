# trim-starts-over

**As it stands:** open. While the distributor is replaced more often than every 30 s, the logs are never trimmed. Nothing is lost, but they grow, retired generations pile up, and `exclude` of a former log does not end.

**How it showed.** In one wide run of 400, every machine kept stalling for up to 1.2 s, with a failure timeout of 100 ms. The distributor changed four times in 30 s, and the excluded machines were not safe to remove within the minute allowed.

**Cause.** The distributor finds the batch that is 30 s old among samples of the watermark, which it keeps only in memory (`distributor/plan/trim.rs`). A new one must first collect 30 s of them.
That is shown by the test. That it is all that held up the wide run is our reading of its trace.

**To try.** Begin with the generations' openings, which are committed batches of known versions. Their age must leave out leaps of the versions, or a feed would lose its 30 s. No fix has been tried yet.

**Test.** `logs_are_trimmed_although_the_distributor_keeps_restarting` is expected to fail.

**Also** wide seed 89, in which the shard map was taken over four times in 50 s. `wide_seeds_pass` expects an exclusion to be late where all machines keep stalling, and a fix should remove that exception.
Samples that every node keeps, or that are stored beside the leaps, would also cover restarts without a recovery.
