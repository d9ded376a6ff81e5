# import-hides-dropped-commits

**As it stands:** fixed. After a failover during an import, `changes --after KEPT` at the old primary showed no dropped commit and no error, for ever.

**Found by** an independent test of the fix of [feeds-see-half-restored-keys](feeds-see-half-restored-keys.md), which caused it. It was never released.

**Cause.** A feed withholds everything until an import of its keys has ended. At a site that has stopped, nothing can end one.

**Fix.** A feed that keeps to such a site fails once it has read up to the stop, and says why (`client/src/withheld.rs`).
The command sees this beforehand. It says that those keys are half written, and prints all commits.

**Tests.** `a_primary_that_was_lost_during_an_import_shows_its_dropped_commits`, `a_feed_does_not_wait_for_an_import_at_a_site_that_has_stopped`, and the mutant `feed-waits-at-stopped-site`.

**Cost.** None.
