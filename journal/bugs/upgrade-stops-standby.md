# upgrade-stops-standby

**As it stands:** fixed. A standby whose sequencer ran the new release, the old and the new again said falsely that the primary had lost commits.

**Found by** an independent test of the standby's fixes, in an upgrade from 252a0406.

**Cause.** An old sequencer leaves the note of the last batch's source as it was.

**Fix.** The note is written only once the upgrade is finalized.

**Test.** Only its reproducer, which needs both builds.
