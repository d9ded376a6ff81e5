# failover-forgets-gap

**As it stands:** fixed. If a primary was lost just after a leap, its successor took a version within that leap for one of its own history.

**Found by** reading, and shown in the simulator.

**How it showed.** The primary's disks went back, it leapt over the commit that they had lost, and the standby followed it and then took over. There, `was_dropped` denied that the commit was gone.

**Cause.** The standby learnt of a gap only from its notice, which the primary's distributor writes after the leap. Feeds did not consult notices at all.

**Fix.** The shipper adds the notice to the batch that leaps, and those of all gaps to the last page of a seeding. A feed that starts between two batches at a site consults them.

**Cost.** The standby can have two notices of one gap.

**Test.** `a_failover_between_a_leap_and_its_notice_keeps_the_gap` failed before. The mutant is `standby-gets-no-gap`.
