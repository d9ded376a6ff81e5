# small-commits-slow-hot-key

**As it stands:** fixed in the simulator by [the one admission rule](../one-admission-rule.md), for up to four proxies: both stories pass. The scenario `hostile` has not been run since. The rest is of the rules before it.

**How it showed.** `sudo scripts/check-promises hostile "attacks=['few-adds']" seconds=8`, in one run on eight quiet cores, as a variation on [appends-slow-everybody](appends-slow-everybody.md).
One client made 30,000 commits a second, each of five additions to fresh keys. Users on keys of their own kept 100%, but five on a hot key kept **54%**, of the 70% promised. Status said that the pipeline's processor was saturated.
Commits of 40 sets (`small-sets`) left 100% and 94%. On cores that were three times overbooked, the two left 45% and 13%, and 61% and 36%.

**Cause,** by reading. Below `BULKY_WORK`, a heavy hitter is held back only by a backlog, or by having 1,024 commits under way. It can saturate the pipeline's node with neither. Round trips then grow, and a hot key gets one commit for each.

**Tried.** Counting lookups moved the threshold from about forty additions to six, which mended `small-adds`. But an attacker can stay below any threshold.

**Tried, and not kept:** fewer commits under way for the heavy hitter, while another client has held a turn in the last second. Each figure is from one run.

First the rest waited at the proxy. In the test below, where the hot key alone gets 530 commits a second, and the flood about 14,000:

| under way | 8 | 16 | 32 | 64 | 128 | 1,000 |
|---|---|---|---|---|---|---|
| the hot key keeps | 86% | 74% | 48% | 28% | 16% | 3% |
| the flood keeps | 31% | 51% | 66% | 84% | 93% | 100% |

No limit leaves both 70%. A proxy cannot tell which of the two is hostile, so one that passes the test would let any client halve a busy application's commits, by contending for a key of its own.
With a limit of 4, the hot key stopped altogether after two seconds, and we did not find out why.

Then the rest were refused, from 256 under way, and only while the cluster was saturated. On real processes, at a load average of 40 on 32 cores, the hot key kept 94% and 88% beside `few-adds`, against 57% and 38%.
But in the simulator, with users like those, it changed next to nothing in six settings of seven, two of which stayed below 70%. In the seventh the hot key went from 40% to 60%, and the flood lost over a quarter.

**To try.** Batches are checked and written in order, so a turn waits for all that is ahead of it. A cure that is fair to both would have to let it overtake at every role. [busy-queues-slow-hot-key](busy-queues-slow-hot-key.md) needs the same.

**Test.** `a_flood_of_small_commits_leaves_a_hot_key_most_of_its_commits` failed before. Its nodes are far slower than real ones, so that a flood is quick to play: the hot key fell from 530 commits a second to 20 or fewer.
With the processors of the simulator's speed runs, which charge little for a mutation, it kept its 70%.

**Fix.** While another principal holds turns, or is a tenant, all of a heavy hitter's commits are paced, and the pace is steered by how slow the other's are (`pacing/slowdown.rs`).
We took the price that is named above: a client with a hot key can hold a busy one to its share of the load, which is a half unless they are tenants with other shares.
At first the hot key kept only 150 of 545 commits a second. Commits that found the limiter full came again after 50 ms, and refusing them took the proxy's thread. They now stay away for a second.

**What is left.** The first story measures in the flood's second second, while its pace is still rising. After ten, the hot key has 251 of 543 commits a second, so `a_flood_of_small_commits_still_leaves_a_hot_key_most_of_its_commits_later` is expected to fail.
To leave it 70%, the flood would have to get less than its share.
