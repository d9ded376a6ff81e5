# low-rate-scan-stalls-tenant

**As it stands:** open. At 300 kB a second, one reply of a snapshot's scan holds up its tenant's transactions for over four seconds.

**Found by** the first form of the story of [rate-expires-snapshot](rate-expires-snapshot.md). cc4e13f4 raised its rate, so no test shows it now.

**Cause.** A reply's size does not depend on the rate, so one alone is a debt of seconds.
