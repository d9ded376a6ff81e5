# upgrades-break-old-programs

**As it stands:** open. Some steps between releases need a full stop, or a change to programs and scripts.

**Found by** an audit of the promises. U1 and U3 had been narrowed to "from this release on", and W4 was not listed.

**How it shows.** From protocol 9 or 10, all nodes must stop, there is no way back, and old client libraries fail. Their record stores cannot read records that a newer one has saved, and a restore that they left unfinished cannot go on.

Protocols 11 and 12 mix, but [the changelog](../../CHANGELOG.md) lists for each the commands and calls that now need a flag or a change. Most of those lost data or answered wrongly as they were.

**Cause.** Protocol 11 dropped the code that spoke 9 and 10, and with it the bugs of mixed releases. Bringing it back has not been tried.

**Test.** The scenario `stop-and-restart` accepts the stop. `a_cluster_of_the_last_release_is_upgraded_under_load` checks the step from 11.
