# failover-drops-while-primary-answers

**As it stands:** fixed. A failover had a running primary hand over, and then dropped its last commits.

**Found by** an independent test of the standby, on real processes.

**How it showed.** With the link down for seconds, or one large commit on a narrow link, 20 acknowledged rows were lost, and the command succeeded.

**Cause.** The commands changed a role before they had checked anything. `failover` sent `HandOver` first, took two seconds without progress for the loss of the other site, and asked the witness last. `switchover` trusted a lag that could be two seconds old.

**Fix.** `admin/standby/promotion.rs` looks first. Beside a running primary, a failover is a switchover with all its checks, and one of those is that a batch made after the command began reaches the standby. Beside a site that has handed over it only waits. To undo a switchover, `CallOff` first makes the standby unable to take over.

**Test.** `while_the_link_is_down_no_command_stops_a_primary_that_answers`, `a_switchover_that_is_left_half_done_is_undone_without_loss`, and the model's flaws `GivesUpWaiting` and `SkipsCallOff`.

**Cost.** A switchover begins up to a second later. A failover waits 10 s for a primary whose nodes answer but do not recover, unless they say that their quorum is lost.
