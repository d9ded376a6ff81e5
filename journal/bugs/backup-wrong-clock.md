# backup-wrong-clock

**As it stands:** fixed. A time is looked up in all readings. A time that the clock jumped over, or that came twice, is refused, with its versions.
`expire --keep` goes by the earliest of three measures: the backup's clock, the command's own, and the count of versions.

**How it showed.** With the worker's clock 30 days ahead, `expire --keep 14d` deleted versions that were half a minute old. After three seconds of such a clock, a restore to any later time gave the data from before it, and exited with 0.

**Cause.** The lookup took the first reading at or after the time, as if readings never fell. `expire` counted back from the last reading.

**Not enough.** The command's own clock alone would not do, since it may run on the machine that is wrong. Versions rise with the sequencer's monotonic clock, so only a leap makes them outrun time.
Leaps are left out of the count since [expire-after-leap](expire-after-leap.md).

**Tests.** `crates/backup/tests/wrong_clock.rs`, and those of `clock.rs`. The simulator's clocks are wrong all the time, but its drill never named a time.

**Cost.** `--keep` keeps more after an outage, by its length. An ambiguous time needs `--version`.

**Second reader.** Nothing found by reading about wrong clocks. [restore-time-too-early](restore-time-too-early.md) has what stalls and outages showed.

**Another second reader** ran random mixtures of outages, leaps and wrong clocks against the lookup, and found two bugs: [outage-taken-for-wrong-clock](outage-taken-for-wrong-clock.md) and [expire-after-leap](expire-after-leap.md). No real clock was changed.
