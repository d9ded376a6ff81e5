# status-counts-conflicts-as-commits

**As it stands:** partly fixed. `status` showed 170 commits a second for 16.

**Found by** an independent test of a newcomer's first day.

**Cause.** It printed attempts.

**Fix.** It subtracts the conflicts, as do `top` and the console's table of clients.

**Left.** An attempt that fails for another reason, such as its age, still counts. In `status`, a transaction that conflicts at two resolvers is subtracted twice.

**Test.** `a_conflict_is_not_shown_as_a_commit`.
