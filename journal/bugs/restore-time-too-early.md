# restore-time-too-early

**As it stands:** fixed. The worker reads the clock four times a second, whatever the store does, and keeps the readings in `\xff/backup/clock` until a stored manifest has them. A time whose version is in doubt by more than 0.2 s is refused.

**How it showed.** The store was away, twelve commits were made a second apart, and then the cluster was off for 15 s. A restore to a second after the twelfth had none of them, and exited with 0.

**Cause.** The clock was read only after a checkpoint. Between two readings that were far apart, the lookup guessed that the versions had stood still first.

**Siblings.** A time after the last reading was extrapolated, which errs late if the versions stood still. It is now in doubt as well.
And a slow commit made its reading late, which looked like a break, and would now cause refusals. So such a reading is taken to agree with the last, as far as its commit's start and end allow.

**Test.** `a_time_is_exact_although_the_store_was_away_and_then_the_power`, in the simulator, and the mutant `backup-forgets-the-clock`. The drill never named a time.

**Cost.** Four small commits a second while a backup runs. A time within an outage of the cluster needs `--version`. No format changes: the key holds a `backup-page`, and an older worker ignores it.
A backup that 3cd6cf4 wrote lacks those readings, so there such a time is refused.
