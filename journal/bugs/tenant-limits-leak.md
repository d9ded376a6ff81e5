# tenant-limits-leak

**As it stands:** fixed. A tenant's open feed passed its `--rate`, and the debt stopped its transactions.

**Found by** a reading of the guide against the promises.

**Cause.** Only requests waited for the rate, and a feed is one request.

**Fix.** After each message a feed pauses for that message's cost, times the tenant's debt in quarters of a second. Transactions wait from half a second, so a feed keeps half the rate, which is enough for its tenant's own commits.

**Cost.** A feed of more than the rate falls behind.

**What stays.** Cold scans count towards the rate, but skip the disk's fair queue, which is a part of [floods-lengthen-tenants-tails](floods-lengthen-tenants-tails.md). Any open feed keeps a full restore in the logs, since it would otherwise miss rows.

**Test.** `an_open_feed_keeps_to_its_tenants_rate_and_lets_its_transactions_pass` failed before.
