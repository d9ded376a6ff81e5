# floods-lengthen-tenants-tails

**As it stands:** partly fixed by [the one admission rule](../one-admission-rule.md), which has the figures. A flood is known only once it has saturated the cluster, and what it has sent by then must still be served. The rest is of the rules before it.

**How it showed.** In the stories of `tenant_floods.rs`, on one seed. The quiet tenant makes 800 commits in 4 s, with a p99 of 2.3 ms. The other has 1,000 workers on 20 hosts, and nodes take 200 µs for a kilobyte.

| flood | commits, and p99 in ms, before rivals were heeded | now |
|---|---|---|
| small commits | 802, 55 | 796, 64 |
| five additions | 766, 260 | 800, 48 |
| 40 keys | 518, 290 | 800, 27 |
| 25 appends | 800, 3.3 | 800, 22 |
| 25 range clears | 800, 116 | 800, 25 |
| 3 kB values | 560, 307 | 713, 229 |
| long conflict ranges | 780, 115 | 796, 136 |
| commits that lose conflicts | 800, 3.7 | 800, 3.2 |

The last column had a queue of four seconds at the limiter, where we kept one. Beside gets, scans and estimates, the p99 was 92, 132 and 19 ms. Time slices do nothing in the simulator, so those three say little.

**Cause,** by reading. A commit is paced only once it has arrived, so a flood's bytes take the proxy's thread all the same. The limiter begins at 16 MB of cost a second, which is more than these nodes take, and news of saturation is 0.3 s late.

**What a fix needs.** Clients that hold a commit until they have credit for it.

**Tests.** `beside_bulky_commits` and `beside_long_conflict_ranges` are expected to fail. The other ten demand only the commits.
