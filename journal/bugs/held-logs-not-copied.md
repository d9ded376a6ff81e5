# held-logs-not-copied

**As it stands:** fixed, but for two limits. A retired team whose batches storage or a hold still needs gets three copies again, if some disk has room. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** Wide seeds 20 and 41 did not heal under an abandoned hold: status was DEGRADED until the hold moved or was broken, for up to an hour.
3cd6cf4 lacks the same copies, but its status does not count them ([survivable-counts-bad-logs](survivable-counts-bad-logs.md)).

**Cause.** A recovery copies only the tail. Earlier batches stayed with the logs that had them, however few were left.

**Fix.** The controller asks the members of a short team to fetch what they lack (`controller/short_teams.rs`, `log/repair.rs`). After `--replace-after` it asks other nodes too. One that reports that it is whole
takes the place of a member that is no copy, by an ordinary change of the cluster state.

**Why a replacement is never counted for what it lacks.**

- *By status and by readers.* It is named only once it has said that every kept batch is durable on its disk. After a restart it counts only if it has read them all again. Asked for a batch that it lacks, any log refuses, and the reader asks another.
- *By a recovery.* That seals only the current generation, whose teams never change. A log takes a stripe only of a generation that it knows to be retired, so a controller that still seals that one cannot have its cluster state chosen.
- *By a forced recovery,* which may go back to an older cluster state. The stripe is sealed, never claims to be unbroken, and holds only committed batches, none above its watermark. So it answers as a member's old disk could.
- *By the search for moved logs.* That does not find a copy which its team has yet to name (`log/unnamed.rs`). It may put a former member in the place of a silent one. That then has the member's boot and not its own,
  so it counts only once it is whole.

**An option that lost.** To name the new member first and let it fill afterwards needs no new request. But it drops a log that is only away, and that may have the last copy, for one that has nothing.

**Tests.** `the_cluster_heals_from_a_lost_log_of_held_commits`, and the stories in `sim/src/staged/incidents/log_copies.rs`, which destroy all four of the first logs and then read every row.
`wide_seeds_pass` no longer makes an exception. The mutant is `log-replaced-before-it-is-whole`.

**Cost.** The requests `Fill` and `FetchRun` in protocol version 10, where `whole_logs` now names the team too. Each new copy takes 32 MB/s and its room on a disk. No format has changed,
but a folder has an empty file `copying-…` for each team that it copies and is not in yet. None is made before `upgrade finalize`.

**Second reader.** The first fix could lose held commits, in two ways. Both are mended.

- The search for moved logs took nodes with part of a copy for members, and gave them the places of three logs that were only away and had the last copies. Those were excluded, so status called them safe to remove.
  Now a log keeps quiet about such a copy, after a restart too. The tests are `a_partial_copy_does_not_take_the_place_of_a_log_that_is_away` and its twin, and the mutants `log-copy-passes-for-member` and `log-forgets-that-it-copies`.
- Former members with damage took the places of their silent successors, which never got them back if they were excluded. Now any whole log does: `an_excluded_log_that_has_lost_its_place_to_a_former_member_gets_it_back`.
  While it is away the team does not name it, and status called it safe to remove. A later reader lost the held rows that way, on two of four seeds.
  So after `upgrade finalize`, no machine is safe to remove while a retired team that is needed may have no copy of some batch (`Redundancy::is_unused`), and `exclude` waits that long.
  The test is `a_log_that_has_lost_its_place_is_not_safe_to_remove_while_it_may_have_the_last_copy`, which fails without the rule.

Ninety random histories of destroyed, erased, absent and damaged logs, failing reads and restarts of all nodes, each within what status allowed, healed and gave every held row. No way was found, by reading, to mislead a seal,
a forced recovery or the search for a commit in doubt. Copying could cause a needless recovery on a [narrow link](log-copies-narrow-link.md).
Eight real nodes under a hold went from 3cd6cf4 to this release, back, and forward again. After `finalize`, two logs were killed and their teams made up, and then two more were killed. The feed gave every row at each step.

**Left.** Nothing is copied before `upgrade finalize`, nor to a disk with less than nine times the reserve free. An excluded machine's retired logs are not moved: `exclude` waits for the hold, as before.

**Second reader,** of the last two fixes. By running: `exclude` does not wait for ever. With every log of a hold destroyed, no machine at all is safe to remove until the hold ends (`an_exclusion_ends_with_a_hold_whose_logs_are_all_gone`),
and power cuts under a hold do not keep a spare from being so (`a_power_cut_under_a_hold_keeps_no_unused_machine_from_being_safe_to_remove`). By reading: a heartbeat names only 128 whole generations,
so with more that are needed, restarted logs can hold up every exclusion until the older ones are trimmed. Nothing was found in the `copying-…` files.

**Why the nine reserves stay.** A hold is broken once any log has under eight reserves free, so that holds never stop commits. A copy onto a fuller disk would thus end the hold that it is for, and every other one, at once.
The ninth is the margin for what is written meanwhile. Any other machine that has room is asked instead, and `status` shows the missing copies until then: `logs_without_room_to_mend_their_damage_are_no_copies_until_they_have_it`.

**The 128 generations are still open,** and have no test. They delay an exclusion, and lose nothing. A story of four machines under a hold, with power cuts until 131 generations were retired, did not show it. Why not was not traced.

**What stands in the way.** No higher limit is enough, since [recoveries that commits depend on never wait](../../crates/controller/src/retired.rs), and so the list of retired generations has no bound. Without a limit, each heartbeat would grow with that list,
and each status with its square, since `Redundancy::standings` searches `whole_logs` for every generation. A fix sends the list in pages, which the controller keeps for one boot. It must then also withdraw a page as soon as damage is found in it,
or `exclude` would count a copy that is gone, which is worse than its delay. That changes the heartbeat, and first needs a story that shows the bug.
