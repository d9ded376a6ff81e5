# stop-after-second-handover

**As it stands:** open. A plain `failover` at a former primary drops the commits of a site that was stopped during a switchover, although that site answers.

**Found by** an independent test of the fix of [failover-drops-stopped-sites-commits](failover-drops-stopped-sites-commits.md), whose first reproducer still fails.

**Cause,** by reading. That fix's guard in `promotion.rs` asks for the role `Standby`. A site that became a standby by a switchover has the role `HandedOver`.

**A fix to try.** `site.is_standby()`. No test shows it yet.
