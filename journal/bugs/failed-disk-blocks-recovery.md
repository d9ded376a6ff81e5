# failed-disk-blocks-recovery

**As it stands:** fixed. Status names the log that cannot hand over a batch, and once that is declared lost, the recovery does without it.

**How it showed.** One log alone had a last batch, which nobody had been told of. After a power cut it listed the batch, and then its disk failed. Every attempt failed to fetch the batch, and status blamed a healthy new log.

**Cause.** After a power cut every log must answer, so asking the suspect last left nothing out. And a log's answer was preferred to an operator's word.

**Fix** (`controller/recovery.rs`). A log that has failed to hand over a batch, and is declared lost, counts as blank. From the fourth failed attempt, status names the holders, and says to repair them, or to stop them and declare them lost.
It says the same of a log that is up and cannot load its disk. Before, it said "start what is down", and `declare-lost` then refused a machine that was up.

**Test.** `a_recovery_from_a_power_cut_does_without_a_batch_that_only_a_failed_disk_has`, which also checks the advice. The random runs' disks fail only for a while.

**Not chosen.** Counting such a log as blank with no operator. An error that passes, beside two old disks, would then lose a commit that waiting saves.

**Cost.** None.

**Second reader.** Read against the rule for a witness: a suspect was sealed by the attempt that it failed, and once declared lost it counts as any other blank log. Nothing was found.
