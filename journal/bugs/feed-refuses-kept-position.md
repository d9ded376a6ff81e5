# feed-refuses-kept-position

**As it stands:** open. After a failover within an import, a running feed gets `TooFarBehind`, although its position is good.

**Found by** an independent test of the fix of [feeds-see-half-restored-keys](feeds-see-half-restored-keys.md). A new feed from the same position is accepted.

**Cause.** The feed passes on an error about the version that it had read ahead to, and does not try again from its position. No test shows it yet.
