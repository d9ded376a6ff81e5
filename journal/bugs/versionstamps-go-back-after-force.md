# versionstamps-go-back-after-force

**As it stands:** a limit. If the dropped history had leapt by over nine years, versionstamps after `force-recover` can be lower than dropped ones.

It is what is left of [history-goes-back](history-goes-back.md), under which name it is a known issue. That file shows why the surviving disks cannot tell how far the lost machines leapt.

**Test.** `a_forced_recovery_passes_a_dropped_history_that_had_leapt` is expected to fail.
