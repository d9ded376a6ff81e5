# restore-time-too-early

**As it stands:** fixed. The worker reads the clock four times a second, whatever the store does, and keeps the readings in `\xff/backup/clock` until a stored manifest has them. A time whose version is in doubt by more than 0.2 s is refused, if that makes a difference to the keys.

**How it showed.** The store was away, twelve commits were made a second apart, and then the cluster was off for 15 s. A restore to a second after the twelfth had none of them, and exited with 0.

**Cause.** The clock was read only after a checkpoint. Between two readings that were far apart, the lookup guessed that the versions had stood still first.

**Siblings.** A time after the last reading was extrapolated, which errs late if the versions stood still. It is now in doubt as well.
And a slow commit made its reading late, which looked like a break, and would now cause refusals. So such a reading is taken to agree with the last, as far as its commit's start and end allow.

**Test.** `a_time_is_exact_although_the_store_was_away_and_then_the_power`, in the simulator, and the mutant `backup-forgets-the-clock`. The drill never named a time.

**Cost.** Four small commits a second while a backup runs. A time within an outage of the cluster needs `--version`, if the keys were written just before or after it. No format changes: the key holds a `backup-page`, and an older worker ignores it.
A backup that 3cd6cf4 wrote lacks those readings, so there such a time is refused.

**Found by a second reader.** Three things, all fixed.

- **A time could err late, by the length of a stall.** With every disk stalled for 2 s under load, a time's version had commits that began up to 2 s after it, on 10 seeds of 12.
  The fix above had brought that: a slow commit's reading was taken to agree with the last, although the versions had stood still during that commit.
  Now such a reading counts only once the next one agrees. Test: `a_time_has_no_later_commit_although_the_disks_stalled`, with the mutant `backup-trusts-a-slow-reading`.
- **A time in an outage could still lack a commit from before the outage,** and succeed, on 6 seeds of 40. Doubt was measured in versions, and the readings around an outage can be less than 0.2 s of versions apart.
  Within an outage any doubt now counts. Test: `a_time_in_an_outage_is_in_doubt_however_few_versions_lie_around_it`.
- **A time was refused although nothing had been written near it.** Any pause of the versions by 0.2 s would do, so a recovery could fail the tutorial.
  Now a restore reads the log between the two versions, and refuses only if its keys changed there. Test: `a_time_in_an_outage_is_refused_only_if_its_keys_changed_around_it`.
