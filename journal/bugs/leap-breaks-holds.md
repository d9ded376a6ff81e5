# leap-breaks-holds

**As it stands:** fixed. A leap of the versions counts as five seconds of a hold's age, and as none of the 30 seconds that the logs keep anyway.

**How it showed.** After an `import`, a hold of a few seconds "was more than 3600s old", and an outage of the store of 13 s left a gap.

**Cause.** Ages were differences of versions.

**Fix.** The distributor notes the present under `\xff/leaps` every five seconds, with each stretch that took no time (`client/src/leaps.rs`), so its successor knows them too. The samples that move the trim point expire later by the length of a leap.

**Tests.** `a_hold_lasts_for_twenty_seconds_across_a_leap`, `a_short_outage_of_the_store_leaves_no_gap_across_a_leap`, `the_logs_keep_twenty_seconds_across_a_leap_without_a_hold`, `a_new_distributor_breaks_a_hold_from_before_a_leap_when_it_is_due`.
Random seeds leapt only at their end, and their checks allow a gap and `TooFarBehind`.

**Cost.** A small commit every five seconds, and a new system key, which 3cd6cf4 ignores. Holds that are there at the upgrade begin their hour again.

**Second reader.** Read the ages for a first note, a stopped distributor and a version within a leap: each errs towards keeping more. Played its stories on 40 seeds. Found nothing.

**Another second reader** played two leaps in a row, each of between 16 s and 140 years, while the store was away and a feed's reader had a hold. In half of the runs the distributor lost its power just before.
On 100 seeds neither the backup nor the feed had a gap, and the hold was still broken once it was due.
