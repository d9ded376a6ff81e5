# outage-taken-for-wrong-clock

**As it stands:** partly fixed. For the rest, the readings do not say enough. A jump of the clock is dismissed only for those times at which no outage can have been there.

**How it showed.** A second reader of [backup-wrong-clock](backup-wrong-clock.md) drew random mixtures of outages, leaps and wrong clocks. A time in an outage, which a wrong clock had also shown before or after it,
gave the wrong clock's version and no error. So `restore --time` could be early or late by that clock's error.

**Cause.** An outage looks like a jump of the clock. A jump counted for nothing if the same times were also read elsewhere, as if it had been taken back, whatever the sizes of the two.

**Fix.** The stretches without a break have surely taken their time. Counted from the backup's first reading and from its last, they bound when an outage can have been at a given jump (`backup/src/clock.rs`). A time within those bounds is in doubt.

**Tests.** `a_time_in_an_outage_is_in_doubt_although_a_wrong_clock_has_shown_it_too`, which failed before, and `no_mixture_of_mishaps_spoils_a_time_at_which_the_clock_was_right`. The one earlier test of both had an outage that ended long before the wrong clock's last time.

**What is left.** If the clock was wrong at the backup's first reading or its last, the readings can be just those of another history in which it was right there. The time is then that clock's, as with one that was always wrong.
To dismiss no jump at all would refuse a month of times after a clock had been a month ahead for a second. `a_time_is_in_doubt_although_the_clock_was_wrong_when_the_backup_began` is expected to fail.

**Cost.** Only more refusals: near a jump of the clock, for as long as all of the backup's outages took together. No format changes.

**Second reader.** Read the fix, and ran the random mixtures for 200,000 more cases. Found nothing.
