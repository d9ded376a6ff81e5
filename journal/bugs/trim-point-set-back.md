# trim-point-set-back

**As it stands:** fixed. `status` erred on the safe side, but in one case lost copies of held commits were not made up.
[power-cut-breaks-holds](power-cut-breaks-holds.md) had the same root.

**How it showed.** In a story, a hold had stood for three minutes when every machine lost power. Commits resumed, but `status` said that no failure was survivable, although every log had all that was needed.
By reading, it stays so until the hold moves, is released, or is broken after an hour. `status --wait` holds up an upgrade for as long.

**Cause.** What logs may forget is stored nowhere. After a power cut, the distributor works it out from [its samples](trim-starts-over.md), and needs two from before the oldest hold. Without them it says zero.
A log that has reused a segment then takes the batches that it trimmed for lost ones, and is no copy. Thinning dropped the second sample once a hold was a minute or two old. 3cd6cf4 stores no samples at all.

**Fix.** The eight oldest samples are never thinned out (`distributor/plan/trim.rs`). Any choice of samples is safe, and their format is the same.

That left holds from before the upgrade, and those that had just moved far. So if a log lacks a batch above the trim point, the distributor reads two samples from the logs, once (`find_samples`):
the last batch that nobody needs, and the last that is a chunked commit's span before it. No distributor can have gone further. The rule for what logs may forget has not changed, and nothing new is stored or sent.
`status` also judges logs by the controller's trim point, which can be ahead of what a new distributor knows.

| other way | why not |
|---|---|
| The distributor stores the trim point that the logs were told | A new stored value that lets logs drop data, and 3cd6cf4 has not stored it |
| Each log notes on its disk what it was told to trim | That mends only its own report. A node that copies the team would still begin with batches that nobody has |

**Tests.** `a_power_cut_under_an_old_hold_does_not_set_the_trim_point_back`, in `sim/src/staged/incidents/version_9.rs`, failed before. `the_next_distributor_knows_what_logs_have_forgotten_however_old_the_hold` covers the thinning in memory too.
`a_power_cut_under_a_hold_from_before_the_upgrade_leaves_the_logs_whole` failed until the samples were read from the logs, and `batches_that_were_trimmed_before_a_hold_are_no_damage_after_an_upgrade` fails without the controller's trim point.
It was not tried on real processes.

**Cost.** A few dozen reads of one batch each, when a distributor first sees a log with a gap. Each that no log can answer takes a second. A search that fails is repeated every ten seconds.

**The last two cases.** Both needed a new controller, and a distributor without samples from before the hold.

- The search failed if the earlier sample was the very last batch that was trimmed, since no log could give its version. In an idle cluster that is one hold in four or five. `status --json` then called sound logs damaged.
  That version only served to show that no later commit has chunks there. So the distributor now reads the second of commits after the later sample, and sees that for itself (`cursor/seek.rs`).
  It takes no log's word for what was trimmed, so this also works when all have forgotten.
- No search began if no log reported a gap. A node that copied the team asked for trimmed batches for ever. Now the distributor asks the retired logs, once in `replace_after`, whether any remembers a later trim point. A yes only starts the search.

An earlier attempt searched once a node had been down for that long, and found no samples. The story of the second case places its hold just so that the first case follows.

`logs_that_have_trimmed_all_that_they_may_are_not_damaged` and `held_commits_are_copied_although_the_trim_point_is_forgotten` failed before. `lost_chunks_of_a_held_commit_do_not_pass_for_trimmed` fails without the look at the commits,
which the mutant `trim-samples-skip-chunks` removes. A random story passed on 50 seeds: holds that move, chunked commits, segments down to one batch, up to three power cuts of some or all, and then the loss of all first logs.
The cost is one small request to each retired log every 20 s. No message or format changes.

**Second reader** of the first fix, by reading only. Nothing was found. A log that has trimmed more than the controller knows counts as having none of those batches, which cannot raise the margin.

**Second reader** of the second. No way to trim too far was found: the samples that are read are true, and the rule is applied to them with the holds of the moment. The last two cases are that reader's.
A hold that was placed too late, on commits that were trimmed already, also makes the search fail. `status` says after a power cut that no failure is survivable, until the hold is released. That is no bug: its commits have no copy.

**Second reader** of the last two cases, by running. A lookup that only runs out of time also counts as a batch that no log gives, so logs may be trimmed up to a second closer to a hold than before.
That was forced: 15 to 50% of the lookups for the earlier sample failed, and mostly every distributor searched. The random story passed on 74 runs, with 152 such samples. Each feed had every held row after all first logs were lost.
By reading, a later search may then stop short of that point, and `status` err on the safe side again. No run showed it. Giving up the search if the batch can be read after all was tried, and left out: under the same failures, at least 7 of 14 seeds did not heal in time.
