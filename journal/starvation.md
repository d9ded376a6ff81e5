# Machines that are slow, and not dead

**As it stands:** a node measures its own stalls, and loses its roles if it is starved while most machines are not. [failure-detection.md](failure-detection.md) has the present design. The rules for false alarms, general CPU throttling
and sitting still are gone, and seeds 601 and 670 pass.

One overload run on a starved machine had 9 recoveries and 21% goodput ([admission.md](admission.md)). The aim: when detection
misfires it adapts, and the cluster never loops in recovery.

Two tools. `ledgerline-bench starvation --rate 3000` stops and continues five real nodes by
turns, or runs them at the lowest priority beside busy loops. The simulator's `famine` story draws stalls of 30 ms to 2 s for one, two
or all machines, gives the cluster a minute, and then allows 9 recoveries in three minutes. Starvation is in its random storms too.

## Stalls shorter than the patience were never noticed

A proxy that ran 10 ms in every 100, as under a container's quota, kept its role for good. No failure detector sees that, but
the node does, as timers that ring late while it used no processor time. Subtracting that time is what tells a starved node from a
saturated one, whose role would be as heavy anywhere. The longest stall is left out, so one freeze is no starvation. A node that
loses over a quarter of its time loses its roles, if others lose under a twentieth.

| 8 cores, tmpfs, one run each | before (b7dffd8), 16 s | after (abe18ea to 3cdbd19), 16-20 s |
|---|---|---|
| proxy throttled to a tenth | no recovery, 63% of the saves offered, slowest 12.5 s | 1 recovery, 100%, slowest 1.7 s |
| log throttled to a tenth | not run | 1 recovery, 100%, 0.6 s |
| all gone for 0.5-1.5 s every few seconds | 2, 1, 2, 3 recoveries in the four quarters | 5, 0, 0, 0 |
| all stopped for two thirds of the time | 0, 3, 3, 2 recoveries; 30% | 1, 1, 0, 1; 40% |
| all at the lowest priority, beside 32 busy loops | 2 recoveries; 3% | 1; 2% |

A later run of all nine cases, with the finished design, was no better where all nodes starve: 2, 2, 1, 0 recoveries for the third row, and
1, 0, 0, 0 with **22%** for the fourth. Each case with one starved node had at most one recovery, and kept 98% or more.

The last row shows that goodput under starvation is mostly the processor's share, and not the recoveries' doing. That is our best
guess for the 21% too. Five nodes and their clients on two cores, offered three times their top rate for 40 s, had no recovery.

## Counting false alarms was not enough

Runs of twenty seconds looked tolerable. The simulator's minutes did not:

| | runs over the limit | worst |
|---|---|---|
| starved nodes lose their roles; false alarms counted as before (abe18ea) | 15 of 120 | 47 recoveries |
| patience follows stalls; one false alarm is forgotten a minute | 3 of 120 | 13 |
| candidates canvass; a relapse counts for 20 s (6cae75b) | 1 of 300, with the exemption below | 15 |
| no role goes to a node that was starved in the last 30 s (f22daef) | the same one | 13 |
| in a famine, roles move at most once a minute (cf41c92) | 0 of 700 with it; 0 of 300 without | |

For a while we exempted runs that kept half their commits, thinking that with long, rare stalls many recoveries are right.
The finished design does not need that, and it is gone.

- A false alarm counted only if the accused was well at one instant, 1.5 s later. A starved node often is not. And all alarms expired
  together after a minute, and the count was lost with the controller. Now the patience is at least twice the stall that any starved
  node with a role reports, which needs no history in the controller.
- False alarms remain for slow disks and links. One counts if twice the patience would have avoided it, or if it follows the last
  within 3 s. So an occasional real freeze does not lengthen the next pause.
- Our own cure then made a loop. Where all machines stall now and then, roles chased whichever looked well. Hence the last two rows.

The price: after a famine the patience may be 6.4 s, and takes four minutes to come back to 400 ms if false alarms raised it. A kill is
noticed at once all the same. Stalls of over 4 s close connections, whatever the patience, and we have not tested those.

## The client had the same fault

With every machine running an eighth of the time, seed 92 had no recovery and one commit in three minutes. The client took
its proxy and its relays for cut off by turns, and each change of route dropped the request in flight. Its patience now doubles too,
whenever the proxy soon answers after all. The same run has 41 commits.

## Sitting still after false alarms

At 6c666bc the staged famine failed on seed 212, with 10 recoveries in three minutes where 9 are allowed, and on 4 of 640 seeds in all. Nodes that stop for a second in every four or five
are seldom starved enough for it to count as a famine. So eight of the ten were moves by choice, mostly roles going back to nodes that had just been pardoned.

Now two recent false alarms also make the controller sit still, as a famine does: it moves roles by choice at most once a minute. Seed 212 has 5 recoveries, and
1 of the 640 fails (601, with 12 where it had 16), which is not fixed. The price is that for a minute or two after such alarms, roles return later.

At first that rule also kept a slow log for up to a minute. But a false alarm comes of a stall, and casts no doubt on a log that is late batch after batch, so now
only a famine excuses one. In the simulator, after two false alarms, it goes within 2 s if a spare machine has been in no trouble. On five machines both
spares are on probation, and it took 3.5 s, until the slow log had earned more blame than they.

## Why two famines in 2,000 still have too many recoveries

Of seeds 0 to 2,000 at 26503d0, 601 has 12 recoveries and 670 has 14. In both, each of five machines stops for about 2 s in every 18 or 20, so some
machine freezes every 4 s. Most of those alarms do not count as false, rightly: the node was gone for five patiences, and the recovery saved over a second. Both runs make
over 70% of the commits that an idle cluster would, and both do settle, after 150 s where the test allows 60.

We considered counting every short freeze as a false alarm once recoveries are frequent, and letting nodes report single stalls. But the failover benchmark freezes one machine
after another for 3 s, about every 6 s, and must resume within a second each time. It has *more* recoveries a minute than these seeds. Either rule would raise the
patience there, and miss that target. We found nothing simple that tells the two apart, and built neither.

A new controller also forgets when the last alarm was, which hides a few alarms from the rule for loops. We tried handing that on in the orders, on 189 famines of just this kind.
They had 4.59 recoveries on average where they had had 4.54, and 2 were over the limit where 3 had been. That is no gain, so it was not kept.
