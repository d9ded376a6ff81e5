# feed-refuses-kept-position

**As it stands:** fixed. After a failover within an import, a running feed got `TooFarBehind`, although its position was good.

**Found by** an independent test of the fix of [feeds-see-half-restored-keys](feeds-see-half-restored-keys.md). A new feed from the same position was accepted.

**Cause.** The feed passed on an error about the version that it had read ahead to.

**Fix.** It drops what it has withheld, and reads again from its reader's position. If it is then refused at that position, or again in the same generation, the error is passed on.

**Cost.** A feed whose logs are really lost within a restore reads that far twice before it fails.

**Test.** `a_feed_goes_on_if_a_failover_drops_only_what_it_has_withheld`.
