# largest-commit-has-no-margin

**As it stands:** open. On links of 100 Mbit/s, the largest commit needs four of its five seconds. On overbooked cores it can be too old on every attempt. Nothing is written, and no answer is wrong.

**How it showed.** On five real nodes on an overbooked machine, in the scenario `short-queues`, a commit of 9.9 MB was too old eleven times, until its client gave up after a minute. There was no recovery, and small commits went on.
Where such commits were served, the slowest took 4.9 to 5.0 s. That breaks T10.

**Cause.** The bytes alone take 0.8 s to the proxy, and 3.2 s from there to four logs. [Pieces](large-commit-narrow-network.md) go only as fast as their answers come, so the link is probably idle whenever either end waits for a core.
In the simulator the commit takes 4.0 s, and 4.2 s if each node runs for half of its time, in turns of 20 ms. With a quarter, 18 attempts of 18 were too old, with no recovery.
It is not [large-commit-slow-proxy](large-commit-slow-proxy.md), since no other node would do better, nor [every-node-starved](every-node-starved.md), since all else is served.

**What a fix needs.** Fewer bytes through the proxy's link, by logs that pass pieces on, which is a new request. Or a payload that outlives its attempt. Sending to only three logs would gain 0.8 s, but let one slow log fail the commit,
and sending more at once brings back the late heartbeats. We tried none of these.

**Test.** `the_largest_commit_is_served_on_a_narrow_network_with_overbooked_cores` is expected to fail, and did on 60 seeds of 60. Each node there runs for a tenth of its time.

**Second reader.** A second reader named the bug, made the simulator's measurements and wrote the test. The runs on real nodes were earlier.
