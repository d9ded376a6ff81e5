# upgrades-break-old-programs

**As it stands:** open. Some steps between releases need a full stop, or a change to programs and scripts.

**Found by** an audit of the promises. U1 and U3 had been narrowed to "from this release on", and W4 was not listed.

**How it shows.** From protocols 9 to 12, all nodes must stop, there is no way back, and old client libraries fail. The record stores of 9 and 10 cannot read records that a newer one has saved, and a restore that they left unfinished cannot go on.

[The changelog](../../CHANGELOG.md) also lists for each release the commands and calls that now need a flag or a change. Most of those lost data or answered wrongly as they were.

**Cause.** Protocol 11 dropped the code that spoke 9 and 10, and protocol 13 that of 11 and 12, [each for its reasons](../stop-and-restart.md).

**Test.** The scenario `stop-and-restart` and the tests in `upgrade/stop_and_restart.rs` accept the stop.
