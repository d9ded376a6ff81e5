# unsaved-snapshot-listed

**As it stands:** partly fixed. A snapshot that no node could save was listed on three.

**Found by** an independent test of the surroundings.

**Cause.** A failed save was entered, so that its files would be erased, and every entry was reported as a copy.

**Fix.** Such an entry is not reported.

**Left.** `status` is healthy although a snapshot has lost copies (snapshot-copies-not-repaired).

**Test.** `a_snapshot_that_could_not_be_saved_is_not_counted`.
