# outage-taken-for-wrong-clock

**As it stands:** fixed. Every jump of the clock over a time puts that time in doubt. If the worker's clock was right at the readings just before and after a time, `restore --time` is exact or refuses.

**How it showed.** A second reader of [backup-wrong-clock](backup-wrong-clock.md) drew random mixtures of outages, leaps and wrong clocks. A time in an outage, which a wrong clock had also shown before or after it,
gave the wrong clock's version and no error. So `restore --time` could be early or late by that clock's error.

**Cause.** An outage looks like a jump of the clock. A jump counted for nothing if the same times were also read elsewhere, as if it had been taken back.

| option | outcome |
|---|---|
| Bound when an outage can have been at a jump, by the steady stretches from the first reading and from the last | The first fix. Still wrong if the clock was wrong at either of those readings |
| Dismiss a jump only if a later one takes it back exactly | Wrong if an outage is followed by a clock that is behind by its length, as after a machine was suspended |
| Dismiss no jump | Chosen. It also deletes the rule |

**Why it is right.** Two neighbouring readings that were right enclose the time, and their versions enclose its version. That pair is always among the candidates, and the lookup answers only if all candidates agree, or the keys did not change between them.

**The limit.** If the clock was wrong at those two readings, the time is that clock's. No system could do better: a cluster whose clocks are all an hour ahead writes the same backup as one that ran an hour later.

**Tests.** `a_time_is_in_doubt_although_the_clock_was_wrong_when_the_backup_began`, which was expected to fail, and `no_mixture_of_mishaps_spoils_a_time_at_which_the_clock_was_right`, which no longer makes the clock right at both ends.

**Cost.** After a clock was a month ahead for a second, the times of that month are refused until that second has expired. The refusal names the version at which the clock showed the time, for `--version`.
Two tests that wanted an answer there now want that refusal. `expire --keep` is not held up by such a jump, since its count of versions already makes it safe.
