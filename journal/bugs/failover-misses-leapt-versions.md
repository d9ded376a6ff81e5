# failover-misses-leapt-versions

**As it stands:** fixed. A primary had leapt beyond the versions that a failover named as dropped, so a lost commit was reported to be at both sites.

**Found by** an independent test of the standby, on real processes.

**How it showed.** An import while the link was down, a failover and a rejoining made a waiting commit succeed that no site had.

**Cause.** The standby cannot know how far the primary has leapt. The new primary later passed those versions, which then looked like its own.

**Fix.** After a failover, a version beyond the present counts as dropped. Until a standby is attached, every leap is a change of the site's record, which lists the stretch as dropped and ends at a version of this site's own. `attach` makes such a leap past the old site. To refuse leaps while the link is down was rejected, since a forced recovery cannot wait.

**Test.** `a_failover_drops_the_versions_to_which_the_old_primary_had_leapt`.

**Cost.** Such a leap takes a recovery. Later leaps are [recorded by notices](was-dropped-forgets-leap.md).
