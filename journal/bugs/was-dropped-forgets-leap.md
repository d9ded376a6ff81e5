# was-dropped-forgets-leap

**As it stands:** fixed. `was_dropped` missed versions to which a lost primary had leapt, once its successor had a new standby and leapt past them.

**Found by** reading, in the fix of [failover-misses-leapt-versions](failover-misses-leapt-versions.md). It takes a leap of over nine years while the link is down.

**Cause.** A leap was listed as dropped only until a standby was attached. Each entry in that list counts as a failover, so a standby that took over before it had heard of one would be its primary's rival.

**Fix.** At any site, the sequencer puts the notice of a gap into the batch that leaps. It is mirrored with that batch. `was_dropped`, `replicated`, feeds and `standby status` consult the notices. After a failover, every such leap ends at a version of the site's own.
A commit that waits for both sites, and may lie in such a gap, ends with an unknown outcome. No test reaches that.

**Option that lost.** A second list in the site's record. It changes two stored formats, and takes a recovery at both sites for each leap.

**Cost.** At a site, `was_dropped` reads the notices. So does `replicated` for a version over a second old, and a feed that starts between two batches. After a failover, an import or a restore can leap by up to four more years. `ledgerline status --json` still lists only the stretches in the record.

**Test.** `a_version_to_which_a_lost_primary_had_leapt_stays_dropped_beside_a_new_standby` failed before. The mutant is `standby-leap-has-no-notice`.
