# beats-excuse-endless-turns

**As it stands:** fixed, in no release. A sequencer whose event loop ran for 30 ms in every 830 kept its role for 17 s, at one commit a second, if two other machines had stalled shortly before.

**Found by** [a review](../detector-review.md), on five real processes, with the event loop's thread stopped by `ptrace`. The build before the beats replaced it after 4.5 s, twice.

**Cause.** Beats excuse any turn of under a second, and unlike the watchdog they have no budget. The node is named `STARVED`, but as the third machine lately, which moves no role.
A loop that computes for so long would not even be named.

**Fix.** Beats excuse nobody once commits have come only in fits for 3.6 s. That is the test which already ends a grown timeout.
Pauses of under 0.6 s still count as a flow, so such a node stays until the others' stalls are forgotten.

**Test.** `a_sequencer_whose_event_loop_runs_only_for_moments_is_replaced_after_others_have_stalled` failed on twelve seeds of twelve before, and passes on 200. On real processes the node now goes after 4.5 s, twice.
