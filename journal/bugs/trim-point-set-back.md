# trim-point-set-back

**As it stands:** fixed for a hold that was placed while the distributor ran this release. Open for one from before, and, by reading, for one that had moved far in the last seconds before the power cut. No data is at risk.

**How it showed.** In a story, a hold had stood for three minutes when every machine lost power. Commits resumed, but `status` said that no failure was survivable, although every log had all that was needed.
By reading, it stays so until the hold moves, is released, or is broken after an hour. `status --wait` holds up an upgrade for as long.

**Cause.** What logs may forget is stored nowhere. After a power cut, the distributor works it out from [its samples](trim-starts-over.md), and needs two from before the oldest hold. Without them it says zero.
A log that has reused a segment then takes the batches that it trimmed for lost ones, and is no copy. Thinning dropped the second sample once a hold was a minute or two old. 3cd6cf4 stores no samples at all.

**Fix.** The eight oldest samples are never thinned out (`distributor/plan/trim.rs`). Any choice of samples is safe, and their format is the same.

**Tests.** `a_power_cut_under_an_old_hold_does_not_set_the_trim_point_back`, in `sim/src/staged/incidents/version_9.rs`, failed before. `the_next_distributor_knows_what_logs_have_forgotten_however_old_the_hold` covers the thinning in memory too.
`a_power_cut_under_a_hold_from_before_the_upgrade_leaves_the_logs_whole` is expected to fail. It was not tried on real processes.

**What is left** needs the distributor to store the trim point that the logs were told. That is a new stored value which lets logs drop data, and it was not built.

**Second reader,** by reading only. Nothing was found. A log that has trimmed more than the controller knows counts as having none of those batches, which cannot raise the margin.
