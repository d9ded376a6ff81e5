# restore-ends-open-feed

**As it stands:** open. A feed that is open, without a hold, during a restore of all keys may never resume.

**Found by** an independent test of backups, on 252a0406. It has no test in the suite yet.
