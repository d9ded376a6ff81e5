# feeds-starve-their-tenant

**As it stands:** fixed. Beside several busy feeds of a tenant with a `--rate`, none of its transactions could begin.

**Found by** an independent reading of the tenants' fixes, and shown in the simulator.

**Cause.** Each feed was left half the rate at the debt from which transactions wait. More than two kept the debt above that.

**Fix.** Near that debt, all feeds wait for one level a little above it, and then for long enough that it falls below. They do so once in three seconds, since doing it after each message caused [feeds-fall-behind-own-tenant](feeds-fall-behind-own-tenant.md).

**Wrong guess.** With the very limit of transactions, a feed got about half of its tenant's own commits on 4 of 10 seeds.

**Test.** `many_busy_feeds_let_their_tenants_transactions_begin` failed before. `a_feed_keeps_up_with_a_tenant_that_commits_all_that_its_rate_allows` guards the other side.
