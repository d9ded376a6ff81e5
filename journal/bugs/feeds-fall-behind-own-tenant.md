# feeds-fall-behind-own-tenant

**As it stands:** fixed. Several feeds of a tenant with a `--rate` fell behind its own commits, and 16 of them ended with `TooFarBehind`.

**Found by** an independent test of changes of site, on real processes. It came with the fix of [feeds-starve-their-tenant](feeds-starve-their-tenant.md).

**Cause.** After each message, a feed gave all waiting transactions a turn, and they committed more than one message holds.

**Fix.** A feed's pause grows with the debt again, which slows the tenant's commits to what its feeds can follow. Only once in three seconds do feeds wait until transactions can begin.

**Wrong guess.** With the former pause alone, a single feed got about half of its tenant's commits on 4 of 10 seeds. So the pause is never longer than the wait for transactions would be.

**Cost.** Beside feeds that want more than the whole rate, a transaction waits several seconds to begin.

**Test.** `a_tenants_commits_slow_down_to_what_its_many_feeds_can_follow` failed before. `many_busy_feeds_let_their_tenants_transactions_begin` guards the other side.
