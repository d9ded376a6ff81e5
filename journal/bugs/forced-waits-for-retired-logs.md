# forced-waits-for-retired-logs

**As it stands:** partly fixed. No recovery can be forced while the stores need a retired team of logs of which none answers. The command now refuses and names those logs, and so does `status` if the recovery has begun.

**How it showed.** `ledgerline-sim --mistake forced --seed 9201105`, one of 1,500 seeds. Later commits may have changed its course. No check saw a wrong answer.
Generation 7 began at 24.27 s, the forced side was cut off at 25.98 s, and its recovery from 34.37 s never ended.

**What the trace shows.** The seal does without the three lost logs. Then five cursors retry for the rest of the run: one on each node, and a second on the controller's.
The controller still gives only the recovery's first reason, and never "a node with a recent store".

**Probable cause.** The stores restart from their disks, at a batch of generation 6, all of whose logs were on the three absent machines. That placement was inferred, and not printed.
`end_before_gap` calls `last_readable`, whose cursor gives up only after refusals (`cursor/subscription.rs`), and a log that is down refuses nothing.
The command demands a log of each team of the current generation, but not of the retired ones that the stores still need.

**Fix.** The command refuses, and changes nothing, if every store that serves some key would restart before a batch whose retired logs are all silent.
At first it looked only at the shard map. One of 150 seeds of `--mistake forced` then recovered with other shards stuck before the gap, and with nothing that could be written off.
If the stores were off while it looked, or neither a controller nor the operator named them, the controller names those logs in `status`, and goes on once one of them is back.
`history choose` and `read-out` refuse likewise. A stopped node answers no `Holdings`, so the survey itself says what its stores serve, and one check covers all three commands.

**Tests.** `a_history_is_not_chosen_while_its_stores_need_a_retired_log_that_is_off`, `a_recovery_is_not_forced_until_a_retired_log_that_the_stores_need_answers`, `a_recovery_is_not_forced_while_the_only_stores_of_some_keys_need_a_retired_log_that_is_off` and `a_forced_recovery_names_the_retired_logs_that_it_waits_for_and_goes_on_with_one`.

**A store at the very end of the retired logs** needs no batch of theirs, so the command rightly goes ahead. `--seed 1799599492509513` then hung all the same, at 6002e73c: the shard map's only store was at batch 1,056, and the next logs began at 1,057.
Its next batch came before the recovery had decided the branch point, so it asked the silent logs for its *own* batch, and went on asking once that point was known. The message about a superseded history was only the old operator's, and misled.
The question now ends when the branch point is decided, and the store reads its next batches again. To refuse instead would have given up a cluster that can be recovered.
The test is `a_store_whose_last_batch_is_the_retired_logs_last_follows_a_forced_recovery_without_them`.

**What is left.** If those logs are gone for good, the cluster cannot go on, although running stores have the batches in memory.
By reading only: a store at that last batch which restarts again, after it has joined the new founding and before it has written another batch, asks those logs in `is_of_other_run`, and waits.

**Options that lost,** both by reading.
- A cursor that counts lost logs as refusing would only end the wait, and leave the stores before the gap.
- A store could write all that it has applied before its node restarts. But it may have applied more than the last log holds, and would then be ahead of a recovery that succeeds today. It would have to write only up to the end of the retired generation, and its segments are not cut there.
