# held-logs-not-copied

**As it stands:** fixed. A retired team whose batches storage or a hold still needs gets three copies again.

**How it showed.** Wide seeds 20 and 41 did not heal under an abandoned hold: status was DEGRADED until the hold moved or was broken, for up to an hour.
3cd6cf4 lacks the same copies, but its status does not count them ([survivable-counts-bad-logs](survivable-counts-bad-logs.md)).

**Cause.** A recovery copies only the tail. Earlier batches stayed with the logs that had them, however few were left.

**Fix.** The controller asks the members of a short team to fetch what they lack (`controller/short_teams.rs`, `log/repair.rs`). After `--replace-after` it asks other nodes too. One that reports that it is whole
takes the place of a member that is no copy, by an ordinary change of the cluster state.

**Why a replacement is never counted for what it lacks.**

- *By status and by readers.* It is named only once it has said that every kept batch is durable on its disk. After a restart it counts only if it has read them all again. Asked for a batch that it lacks, any log refuses, and the reader asks another.
- *By a recovery.* That seals only the current generation, whose teams never change. A log takes a stripe only of a generation that it knows to be retired, so a controller that still seals that one cannot have its cluster state chosen.
- *By a forced recovery,* which may go back to an older cluster state. The stripe is sealed, never claims to be unbroken, and holds only committed batches, none above its watermark. So it answers as a member's old disk could.
- *By the search for moved logs.* That may put a node with part of a copy in the place of a silent member. It then has the member's boot and not its own, so it counts only once it is whole.

**An option that lost.** To name the new member first and let it fill afterwards needs no new request. But it drops a log that is only away, and that may have the last copy, for one that has nothing.

**Tests.** `the_cluster_heals_from_a_lost_log_of_held_commits`, and the stories in `sim/src/staged/incidents/log_copies.rs`, which destroy all four of the first logs and then read every row.
`wide_seeds_pass` no longer makes an exception. The mutant is `log-replaced-before-it-is-whole`.

**Cost.** The requests `Fill` and `FetchRun` in protocol version 10, where `whole_logs` now names the team too. Each new copy takes 32 MB/s and its room on a disk. No format has changed.

**Left.** Nothing is copied before `upgrade finalize`, nor to a disk with less than nine times the reserve free. An excluded machine's retired logs are not moved: `exclude` waits for the hold, as before.
