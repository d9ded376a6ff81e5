# busy-queues-slow-hot-key

**As it stands:** open. While thousands of transactions wait for a saturated client or cluster, a hot key gets only a few commits a second. No answer is wrong.

**How it showed.** `sudo scripts/check-promises hot` at ce14c02, at a load average of 70 on 32 cores. Only 9,198 of 12,000 transactions a second were done even with no hot key. The hot key then got 3 commits a second, of 14 attempts each, where it had got 370 on a quieter machine (S1).

**Cause.** A hot key admits one commit for each turn, read and commit, one after another. Each of those waits in the same queues as all other work, the client's event loop among them.
Overbooked cores make an open loop fall behind, so that those queues fill with all that it may have in flight. Others then lose only latency, but the hot key loses its rate.
With `bench hot --rate 80000 --threads 1` at 9d21692, on a loaded machine, one run each:

| `--in-flight-max` | 100 | 1,000 | 10,000 |
|---|---|---|---|
| others, a second | 4,402 | 19,686 | 38,033 |
| the hot key, a second | 134 | 65 | 9 |
| attempts for each of those | 2.0 | 2.6 | 15 |

With 100, the hot key got nearly all that was offered to it. With 10,000 the client took 0.88 of a core, and the five nodes 1.1 together.
The many attempts have a second cause. Turns that are slow are charged, so a slow client loses its turns and backs off.

**Tried, and not kept:** no charge for slow turns, in the simulator, one seed each. Beside 2,000 others in a slow client, the hot key went from 23 to 40 commits a second, of 190 alone. With slow nodes it went from 4 to 5, of 78.
Attempts fell to a third, but that is no cure, and any client could then keep a range from others.

**What a fix needs.** The holder would have to overtake at every role, as for [small-commits-slow-hot-key](small-commits-slow-hot-key.md), and in an event loop that belongs to the application.
That has not been tried.

**Holding back new transactions is no cure.** At its best, it is the same as having fewer of them in flight. In the test below, on one seed, where the hot key alone gets 170 commits a second:

| others in flight | 5 | 15 | 40 | 150 | 2,000 |
|---|---|---|---|---|---|
| the hot key, a second | 139 | 107 | 75 | 37 | 2 |
| the others | 683 | 1,534 | 2,851 | 5,308 | 7,706 |

So a client that kept half of the hot key's commits would give up about 5,000 others a second for 85.

**Test.** `a_hot_key_keeps_half_of_its_commits_when_other_work_fills_a_slow_client` is expected to fail. On its first seed the hot key falls from 189 commits a second to 3.
