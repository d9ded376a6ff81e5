# trim-starts-over

**As it stands:** fixed. The distributor stores its samples of the watermark every five seconds or so, under `\xff/trim-samples`, and the next goes on from them.

**How it showed.** In one wide run of 400, every machine kept stalling for up to 1.2 s, with a failure timeout of 100 ms. The distributor changed four times in 30 s, and the excluded machines were not safe to remove in time.
While that went on the logs were never trimmed, and retired generations piled up.

**Cause.** The distributor finds the batch that is 30 s old among samples of the watermark, which it kept only in memory (`distributor/plan/trim.rs`). A new one had first to collect 30 s of them.

**Fix.** Up to 64 samples are stored with the watermark and their expiry, by an edit of the map. So a leap between two distributors postpones them just as it does under one.

**A wrong guess.** Wide seed 89 was put down to this bug too, and failed as before with the fix. Its exclusion rightly waited for a hold that the run's own change feed had left, which the run now releases.

**Options that lost.** The generations' openings are batches of known versions too, but a distributor can change without a recovery. Samples in every node's memory would not outlast restarts.

**Tests.** `logs_are_trimmed_although_the_distributor_keeps_restarting`, and `a_batch_expires_on_time_under_any_number_of_distributors_and_across_a_leap`. `wide_seeds_pass` had an exception for this bug, which is gone.

**Cost.** A new stored format, `trim-samples`, which 3cd6cf4 never reads. About a kilobyte is written every five seconds, in a commit of its own only while the trim point stands still.
After an outage or a change of distributor, the logs no longer keep up to 30 s more than they promise.

**Left.** Over 15 s between the last stored samples and the next distributor's first watermark count as a leap, and so as no time. A distributor that does not last long enough to hear from every storage server commits nothing.

**Second reader.** Nothing was trimmed early. In `changes_are_kept_for_half_a_minute_through_leaps_and_changes_of_distributor`, the distributor crashes forty times, some of them during a leap, and a feed from 29 s ago is always served.
By reading, the trim point is still never above what all owners have made durable, and stored samples name only batches before their own commit, so a forced recovery that keeps them keeps those too.
