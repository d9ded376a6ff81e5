# other-teams-are-no-spares

**As it stands:** fixed. It is what [held-logs-not-copied](held-logs-not-copied.md) left. `status` told the truth about it, and nothing was lost unless the remaining copies were.

**How it showed.** On wide seed 160 at 0fbfb19: "did not heal within 60s (it survives 0 failures, not 1, beside a hold)". Two logs of one of two teams were lost, and the three other machines were all in the other team.

**Cause.** A log kept one stripe of a generation, so a member of one team could not take a place in another. If there was no other node, held commits stayed short of copies until the hold moved.
It takes a cluster that has hardly more nodes than logs, as after `configure --log-teams 2` on six to eight machines.

**Fix.** A log's replicas go by generation and team. A member of another team is asked last (`controller/short_teams.rs`). It takes a further stripe only when those that it has are whole, and their teams name it (`Log::on_fill`).
It keeps quiet about the copy until it is named, as any other node does, by a file `copying-ORDINAL-ATTEMPT-TEAM`.

**Wrong guess.** That this would change a stored format. Frames, indexes and requests already name the stripe.

**Tests.** `held_logs_of_two_teams_are_copied_to_the_machines_that_are_left` failed before. `held_commits_outlive_a_whole_team_on_the_logs_of_another` destroys a team, restarts or erases the logs that have both stripes, and then reads every row.
`a_partial_copy_on_a_log_of_another_team_does_not_take_the_place_of_one_that_is_away` has the mutant `log-second-copy-passes-for-member`.

**Cost.** Such a node keeps twice the batches, and a retired generation may name it in two teams. No message or layout has changed, and none of this happens before `upgrade finalize`.

**9d21692** speaks the same protocol version, but knows one stripe of a generation. By reading, a node that runs it refuses a second. One that goes back to it with two serves the first, and reports that it lacks the other.
It would free a segment by the last stripe in it, so a second stripe begins a new segment. It could take the other's batches for its own in a gap, which is why the first must be whole.

**Second reader.** Nothing was found. The stories in `sim/src/staged/incidents/two_stripes.rs` lose what `status` allows between power cuts and moves in mid-copy, and resolve the commits of both teams from one log, or move that log.
`readdress` and `force-recover` with such a log, moved, also fed every held row, on 24 seeds. 9d21692 was checked by reading only.
Of 400 wide seeds, changed to have two teams and a hold, none gave a wrong answer, and 91 second stripes were begun. Two made too little progress, on hardware that stalls for over a second. Neither had a second stripe, and they were not compared with 9d21692.

By reading, a node reports at most 128 whole stripes, so with two of each it is not counted as whole beyond 64 retired generations. That can only lower the margin.

**Another reader** ran the stories of two stripes on six new seeds, and read whether the archive, which picks frames by generation alone, could serve the other stripe's batch. It cannot, since stripes share no number.
