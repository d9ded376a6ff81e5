# status-counts-conflicts-as-commits

**As it stands:** fixed. `status` showed 170 commits a second for 16.

**Found by** an independent test of a newcomer's first day.

**Cause.** It printed attempts.

**The first fix** subtracted the resolvers' conflicts. An attempt that failed for another reason, such as its age, still counted, and one that conflicted at two resolvers was subtracted twice.

**Fix.** Only a proxy knows an outcome. So each node reports the rates of its proxy's answers, and `status` adds those up. A client's usage counts other failures beside conflicts, and `top` and the console subtract both.

**Cost.** The fields need protocol 12. Until the upgrade is finalized, the first fix applies.

**Tests.** `a_conflict_is_not_shown_as_a_commit`. `attempts_that_are_too_old_are_not_shown_as_commits` fails with the programs of 252a0406.
