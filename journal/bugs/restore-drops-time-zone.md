# restore-drops-time-zone

**As it stands:** fixed. One parser reads every time that a user types (`cli/src/units.rs`), by RFC 3339, and a restore says which version and time it means before it verifies or clears anything.

**How it showed.** `--time 2027-01-31T09:30:00.123+02:00`, the form of Python's `isoformat()`, restored a moment two hours late, and exited with 0.

**Cause.** humantime's weak parser skips whatever follows a fraction.

**Not chosen.** To take a time without a zone as UTC, as before. Who copies a local time from a log is then wrong by hours, with no sign. It is refused.

**Tests.** `a_time_keeps_its_zone`, and `a_mistaken_clear_is_undone_in_the_live_cluster_by_its_time`, which now names its time in another zone.
