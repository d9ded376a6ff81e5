# new-controller-forgets-flow

**As it stands:** fixed. Where the failure timeout had grown, each stall of the controller could cost a recovery, and a second bad machine then a pause of its own.

**How it showed.** [A founder's first write](blank-founder-outruns-its-volume.md) drew every schedule anew, and two tests failed.

- Seed 1 of `a_recovery_does_not_wait_for_a_new_log_by_a_timeout_that_has_shrunk_since` took 5.8 s, for a bound of 5. The controller, which was the sequencer too, froze, and was replaced in 1.3 s.
  Commits flowed for a second, so the grown timeout counted again, and the story's second machine was given up after 3 s.
- Seed 601 of `starved_machines_cause_no_loop_of_recoveries` had 12 recoveries, for a bound of 9. There every machine stalls for about 2 s in 20, and most recoveries followed a stall of the controller.

**Cause.** The timeout [follows the present](grown-timeout.md) while commits are stuck. A new controller had seen no commits, so it took them for stuck, and its predecessor for down after a second.

**Fix.** Every node notes whether commits flow, from the replies to its heartbeats, and a new controller begins with that. So they are stuck after 3.6 s, however many elections there were.
Also, a coordinator's wait for a silent controller now shrinks when its own stalls are forgotten. Without that, seed 8 of the first story took 6.0 s: the second machine was the new controller, and one of the three voters waited 3 s for it.

| option | the first story | recoveries of seed 601 |
|---|---|---|
| None | 5.8 s on one seed of ten | 12. On a later schedule, 9 |
| Old stalls count again only after 3 s of commits | At most 3.82 s on 200 seeds | 14 |
| The same, only while a machine is missing | Its ten seeds pass | 10 |
| A new controller knows of the flow | 6.0 s on one seed of ten | 2, on that later schedule |
| **That, and the wait shrinks** | 100 seeds pass | Within the bound |

**Wrong guess.** That the new controller kept for too long the timeout which it had inherited. It dropped it too soon.

**Cost.** While the timeout is grown, a frozen controller that has a role keeps it for up to 3 s, as any other node does. Where it has not grown, no timeout changes.

**Test.** `a_controller_that_stalls_as_most_machines_do_is_not_taken_for_down`, and the two above.
