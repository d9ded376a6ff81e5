# dropped-leap-blocks-recovery

**As it stands:** open. After a forced recovery, the next ordinary one can wait for ever, and say that more disks were lost than the cluster can survive. No data is lost.

**How it shows.** The dropped commits must include a leap of over nine years, as in an import or a restore. A store that has them was running, and was stopped so that the forced recovery could go on.
By reading, the same happens if that store comes back during a recovery, and the ways on are to start it while the cluster commits, or else to run `force-recover` again with it stopped.

**Cause.** An ordinary recovery refuses to end below any position that a store has reported, even one that is down by now. Positions compare by version, and the dropped leap is above the new history.

**What was tried.** Nothing was changed. To ignore such stores would weaken the check that keeps a recovery from shortening the history.
The controller could remember the positions that its forced recovery went past, but that would not help its successor.

**Test.** `a_stopped_store_whose_dropped_history_had_leapt_holds_up_no_later_recovery`, which is expected to fail.
