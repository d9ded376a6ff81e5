# forced-waits-for-retired-logs

**As it stands:** open, with no test in the suite. A forced recovery can wait for ever for logs that were declared lost, and `status` does not say for what.

**How it showed.** `ledgerline-sim --mistake forced --seed 9201105`, one of 1,500 seeds. Later commits may have changed its course. No check saw a wrong answer.
Generation 7 began at 24.27 s, the forced side was cut off at 25.98 s, and its recovery from 34.37 s never ended.

**What the trace shows.** The seal does without the three lost logs. Then five cursors retry for the rest of the run: one on each node, and a second on the controller's.
The controller still gives only the recovery's first reason, and never "a node with a recent store".

**Probable cause.** The stores restart from their disks, at a batch of generation 6, all of whose logs were on the three absent machines. That placement was inferred, and not printed.
`end_before_gap` calls `last_readable`, whose cursor gives up only after refusals (`cursor/subscription.rs`), and a log that is down refuses nothing.
The command demands a log of each team of the current generation, but not of the retired ones that the stores still need.

**What a fix needs.** A cursor that counts lost logs as refusing would only end the wait, and leave the stores before the gap. They had those batches in memory until the command restarted them.
So a store should write what it has applied before its node restarts into a new founding, and the command should refuse when the stores need a generation of which no log answers.
