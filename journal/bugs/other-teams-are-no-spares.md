# other-teams-are-no-spares

**As it stands:** open. It is what [held-logs-not-copied](held-logs-not-copied.md) left. `status` tells the truth about it, and nothing is lost unless the remaining copies are.

**How it showed.** On wide seed 160 at 0fbfb19: "did not heal within 60s (it survives 0 failures, not 1, beside a hold)". Two logs of one of two teams were lost, and the three other machines were all in the other team.

**Cause.** A log keeps one stripe of a generation, so a member of one team cannot take a place in another (`outsiders` in `controller/short_teams.rs`). If there is no other node, held commits stay short of copies until the hold moves.
It takes a cluster that has hardly more nodes than logs, as after `configure --log-teams 2` on six to eight machines.

**What a fix needs.** A log's replicas, its segments' indexes and its requests go by generation, and would have to go by team too. That changes a stored format, and has not been tried.

**Test.** `held_logs_of_two_teams_are_copied_to_the_machines_that_are_left` is expected to fail. Its twin with one team passes.
