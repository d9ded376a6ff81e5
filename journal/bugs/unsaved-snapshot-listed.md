# unsaved-snapshot-listed

**As it stands:** fixed. A snapshot that no node could save was listed on three.

**Found by** an independent test of the surroundings.

**Cause.** A failed save was entered, so that its files would be erased, and every entry was reported as a copy.

**Fix.** Such an entry is not reported. `status` is then [not healthy](snapshot-copies-not-repaired.md).

**Test.** `a_snapshot_that_could_not_be_saved_is_not_counted`.
