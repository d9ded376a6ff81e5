# small-commits-slow-hot-key

**As it stands:** open. A flood of commits that are just too small to be paced slows those who share a hot key. No answer is wrong, and there is no recovery.

**How it showed.** `sudo scripts/check-promises hostile "attacks=['few-adds']" seconds=8`, in one run on eight quiet cores, as a variation on [appends-slow-everybody](appends-slow-everybody.md).
One client made 30,000 commits a second, each of five additions to fresh keys. Users on keys of their own kept 100%, but five on a hot key kept **54%**, of the 70% promised. Status said that the pipeline's processor was saturated.
Commits of 40 sets (`small-sets`) left 100% and 94%. On cores that were three times overbooked, the two left 45% and 13%, and 61% and 36%.

**Cause,** by reading. Below `BULKY_WORK`, a heavy hitter is held back only by a backlog, or by having 1,024 commits under way. It can saturate the pipeline's node with neither. Round trips then grow, and a hot key gets one commit for each.

**Tried.** Counting lookups moved the threshold from about forty additions to six, which mended `small-adds`. But an attacker can stay below any threshold.

**To try.** Pace all of a heavy hitter's commits while the pipeline is saturated. That would also slow an honest application that saturates its cluster, so it needs the benchmarks.

**Test.** `a_flood_of_small_commits_leaves_a_hot_key_most_of_its_commits` is expected to fail. Its nodes are far slower than real ones, so that a flood is quick to play: the hot key falls from 530 commits a second to 20 or fewer.
With the processors of the simulator's speed runs, which charge little for a mutation, it kept its 70%.
