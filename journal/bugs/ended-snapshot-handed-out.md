# ended-snapshot-handed-out

**As it stands:** fixed. `create_snapshot` could return a snapshot that had already ended, with a life of a day in its record.

**Found by** the simulator: at 252a0406, seed 730107925 took it for a snapshot that had expired hours early.

**Cause.** The snapshot's short life was over before a slow link had brought the answer. The client asked again, and took the record of the ended snapshot, whose `keep` is the time for which that record stays.

**Fix.** The call fails, and says why the snapshot ended. With only the fixes of its failing seeds, 252a0406 passes this one.

**Test.** `a_snapshot_that_ends_before_its_maker_hears_of_it_is_an_error`.
