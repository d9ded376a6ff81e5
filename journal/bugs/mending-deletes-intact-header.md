# mending-deletes-intact-header

**As it stands:** fixed. A node that had no free descriptor when it mended its store's header deleted an intact copy of that.

**Found by** an independent test of the fix of [check-misses-headers](check-misses-headers.md), which looks at the header every minute.

**Cause.** Any error in reading a copy was taken for a bad sector, and such a file is deleted before it is written again.

**Fix.** A lack of descriptors or memory fails the attempt, and changes nothing. **Cost.** None.

**Test.** `a_lack_of_descriptors_costs_no_copy`. The independent test's script failed before, and passes.
