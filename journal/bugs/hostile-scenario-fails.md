# hostile-scenario-fails

**As it stands:** open. On overbooked cores, 12 of the 32 floods of the scenario `hostile` left a hot key under 70% of its commits.

**Found by** [a run of the scenarios](../promise-checks.md). It has not been seen to pass since pacing changed.

**Cause.** It is taken to be that of [small-commits-slow-hot-key](small-commits-slow-hot-key.md) and [floods-lengthen-tenants-tails](floods-lengthen-tenants-tails.md), under which names it is a known issue. The twelve were not traced one by one.

**Test.** The scenario is marked `@known_issue`, so CI does not draw it. Its checks of memory and of recoveries therefore run only by hand.
