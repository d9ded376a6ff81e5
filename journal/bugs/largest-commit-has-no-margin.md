# largest-commit-has-no-margin

**As it stands:** fixed. On links of 100 Mbit/s, the largest commit needed four of its five seconds. On overbooked cores it could be too old on every attempt. Nothing was written, and no answer was wrong. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** On five real nodes on an overbooked machine, in the scenario `short-queues`, a commit of 9.9 MB was too old eleven times, until its client gave up after a minute. There was no recovery, and small commits went on.
Where such commits were served, the slowest took 4.9 to 5.0 s. That breaks T10.

**Cause.** The bytes alone take 0.8 s to the proxy, and 3.2 s from there to four logs. [Pieces](large-commit-narrow-network.md) go only as fast as their answers come, so the link is probably idle whenever either end waits for a core.
In the simulator the commit takes 4.0 s, and 4.2 s if each node runs for half of its time, in turns of 20 ms. With a quarter, 18 attempts of 18 were too old, with no recovery.
It is not [large-commit-slow-proxy](large-commit-slow-proxy.md), since no other node would do better, nor [every-node-starved](every-node-starved.md), since all else is served.

**Fix.** After 250 ms, the log that has least waits until another has it all, so the proxy's link carries three copies. The bytes alone then take 3.2 s.
And a report tells of its sender's stalls, so that [the window](../bulk-transport.md) lasts while either end waits for a core.

Each node of the story runs for a tenth of its time. All rows have the three copies.

| what stalls may add to the delay | seeds | served at the first attempt | never served | with a needless recovery |
|---|---|---|---|---|
| as measured, up to 100 ms for each end | 6 | | 2 | 1 |
| twice as measured, up to 120 ms in all | 12 | 0 | 7 | 0 |
| up to 150 ms | 12 | 5 | 0 | 0 |
| up to 190 ms | 50 | 33 | 0 | 0 |
| **and the window may triple in a round trip** | 50 | 37 | 0 | 0 |
| four times as measured, up to 190 ms | 50 | 46 | 0 | 1 |

**Wrong guesses.** That a node knows the length of its stalls: a timer falls anywhere in one. And that the first write of a burst shows its queue: windows grew to 3 MB, and round trips to 360 ms.

**Cost.** With a tenth of a core the margin is still thin, since a commit takes 3.9 to 4.9 s. The queue is then near the failure timeout, so a needless recovery is possible.
On a narrow link the fourth log usually skips the batch, which has three copies.

**Test.** `the_largest_commit_is_served_on_a_narrow_network_with_overbooked_cores` failed on 60 seeds of 60 before. It passes on 60 that had no part in the choice above. The scenario `short-queues` has not been played with the fix.

**Second reader.** Before the fix, a second reader named the bug, made the simulator's measurements and wrote the test. The runs on real nodes were earlier.
