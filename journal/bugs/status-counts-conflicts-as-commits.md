# status-counts-conflicts-as-commits

**As it stands:** partly fixed. `status` showed 170 commits a second for 16.

**Found by** an independent test of a newcomer's first day.

**Cause.** It printed attempts.

**Fix.** It subtracts the conflicts.

**Left.** `top` and the console's table of clients still count attempts. A transaction that conflicts at two resolvers is subtracted twice.
