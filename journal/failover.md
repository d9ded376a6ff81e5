# The pause when a machine fails

**As it stands:** any failure in the pipeline costs one recovery, and the machine's roles return by another. The failure timeout is 250 ms, where this entry has 400 ms of patience, and probes have replaced
trials: see [failure-detection.md](failure-detection.md). The runs below are of [the earlier pipeline](commit-pipeline.md), which stood still for one frozen log or proxy.

The design is in [generations.md](generations.md). The targets: at 70% of the top rate, no gap in commits over
150 ms after a kill or 1 s after a freeze or a partition, and no save slower than three times that.

**Every "p99 back" figure that this entry once gave is withdrawn.** It is meant to be the end of the *last* quarter second with a bad p99.
From 6cae75b until dd71598 it was the start of the first four good ones, which hides a relapse, such as the second pause when roles return. The samples were not kept,
so the figures cannot be corrected. [test-bed.md](test-bed.md#p99-is-back) has new ones for the same code. Gaps and slowest saves are not affected.

`ledgerline-bench failover --rate 18000 --cases ...`: Quillbox on 16 nodes with default
settings, which shared 16 cores with the clients, data in memory (tmpfs), at cf41c92. That rate is 90% of the 20,000 that we
call the top rate. Each fault once, for three seconds; the figures include the return of the machine and of its roles.
No error reached the application, and the audits passed. A role shares its node with others, so a row may hit more than it names.

| fault | cases | longest gap, ms | slowest save, ms | roles back after, s |
|---|---|---|---|---|
| kill: each role, five pairs | 13 | 62 | 149 | 1.1 |
| freeze: the same | 13 | 555 | 787 | 1.7 |
| isolate: one machine or two, from everybody | 8 | 555 | 776 | 1.8 |
| mute: all that it sends is lost | 4 | 516 | 808 | 2.6 |
| deafen: all that is sent to it is lost | 4 | 615 | 825 | 1.9 |
| split: from other machines, but not from clients | 4 | 502 | 646 | 2.1 |
| sever: one link | 4 | 548 | 707 | 1.7 |

With two nodes on each machine and three pipeline machines, as in [capacity.md](../docs/capacity.md), we tried higher rates. At 26,000
(81370ad, 11 cases) a kill cost 45 and 192 ms, and a partition 741 and 992 ms. At 32,000 (near 3cdbd19, 5 cases, six seconds each) the cores
were saturated and the slowest save took 0.9 s without any fault. Partitions then cost 553 ms and 1.5 s, and a kill 46 ms and **1.4 s**.

**We did not reproduce the backlog that never drained on separate machines.** Those were bound by their network
([scale.md](scale.md)), so we also capped each machine's link: `--nodes 30 --pipeline-nodes 6 --nodes-per-machine 2 --link 60MB`, on 8 cores,
at 70% of its saturation of 8,300. Seven cases of five seconds, after the changes below and before b0fef2c, had gaps of at most 563 ms
and a slowest save of 1.5 s. The code before those changes ran here only at 8,000 saves a second with no cap, where its slowest save took 2.2 s.

## What was wrong

Before, at b7dffd8 (10 nodes on 8 cores, 8,000 saves a second), and after, at the same size or at 16 nodes:

| | before | after |
|---|---|---|
| two logs frozen, or cut off | 816, 817 ms | 409, 408 ms |
| controller and proxy cut off | **1,039 ms**, slowest save 2.2 s | 529-550 ms, 0.7-0.9 s |
| roles leave the storage node after the machine is back | never | 1.1-2.6 s |

**Two silent nodes took two patiences.** A complaint names one, and the recovery recruited the other, whose heartbeat had
100 ms left to run. A node is now passed over once its heartbeat is a third of a patience late. The same test settles who is at
fault in a complaint, so that a healthy proxy no longer loses its node for accusing a dead log.

**A new controller gave the nodes a whole patience more.** Now it gives half, and its predecessor's machine 30 ms. With
only the first of those, losing two machines with two nodes each still took 699-741 ms; with both, 411-553 ms.

**Roles never came back.** Only the class `storage` counted as a bad place for one, and shards are mostly on nodes of class `any`.
And any fault was held against a node, and against its accuser, for a minute. A shorter time alone would send roles back across
a link that is still broken, at 400 ms a try. So a *probation* lasts 2 s, and ends with a *trial* that disturbs nobody: the node and
the pipeline's nodes call each other. A trial cannot see a slow disk or a stall, so those get 15 s. Both double on a relapse.

**Placement knew nothing of load.** A role now goes to the idlest storage node, and a busy proxy chooses before the logs do.
Both are reasoned: we have no run that shows what they gain.

**A coordinator that had been cut off deposed the controller when it came back,** because it had stood for election and
promised itself a higher ballot. We saw it in the logs after every such case. The new controller knew no probations. A candidate
now canvasses first, which changes nothing at any coordinator.

**Connections stayed in TCP's back-off.** After a partition of 14 s, a machine got its roles back 13 s after the network healed. The
connection to it had only abandoned calls, so it was never given up, and its next retransmission was 25 s after the cut. Now a
connection that owes any answer is closed after 4-5 s of silence; with a first version of that, roles were back in 1.9 s. We
decided against `TCP_USER_TIMEOUT`, which also closes connections whose reader is merely holding back.

## Why the patience does not shrink

A recovery takes 3 to 15 ms, so after a freeze nearly all of the pause is the 400 ms of patience. It could follow the
longest recent delay downwards. We did not build that. Delays in calm say nothing of those in the next burst: the ten minutes below
had a gap of 222 ms without a fault, and single syncs of over 100 ms are ordinary on a shared disk. The false alarm would come
just as the load arrives, and all it would buy is 200 ms of a target that is met.

## Declaring a live machine lost

`declare-lost` refused only a machine that the controller counted as up, and it is used when there is no controller. Now it also
calls the machine, has every node that it can reach call it, and refuses if the machine's kernel takes a connection that no process
answers. A machine that is cut off from all of those looks exactly like a dead one. The survivors already ignore it if it
comes back, but if an operator on its side declares *them* lost as well, nothing can fence either.

A later reader tried to close that, and could not. We promise to go on after losing two machines of three, or of four. The one or two
that are left see exactly what they would see across a partition, so any rule that lets them go on lets the other side do so too, given
the same word from an operator. Refusing unless the survivors are a strict majority would stop the split, and break that promise. By
reasoning, one wrong declaration is not enough: the other side still needs three votes, and any three include a survivor.

## No recovery without a fault

Ten minutes at saturation (1,000 clients in a closed loop, 16,900 saves a second, five nodes and the clients on one
8-core VM, ad447cb) caused no recovery. The longest gap in commits was 222 ms.

## Stopping cleanly

`-- rolling --nodes 6 --rate 8000`, with TLS, four times on that VM at ad447cb: the longest gaps were 27, 54, 56 and
33 ms, and no error reached the application.

## On an idle machine

At 01adc25, on an otherwise idle 32-core VM with a real disk: 16 nodes with two proxies, at 70% of saturation (22,100 to 25,200
saves a second). Each case once. The audits and replica checks were clean.

| fault | cases | longest gap, ms | slowest save, ms |
|---|---|---|---|
| kill (targets 150 and 450) | 13 | 46 | 95 |
| freeze (from here on, 1,000 and 3,000) | 13 | 498 | 687 |
| isolate | 8 | 523 | 680 |
| mute | 4 | 531 | 751 |
| deafen | 4 | 600 | 793 |
| split | 4 | 498 | 693 |
| sever | 4 | 507 | 706 |

**Ten minutes at saturation caused no recovery** there, at 6c4bda1: `dev --nodes 16` on 16 cores, and `bench quillbox --clients 2000 --threads 6`
on 12. (The other four ran a queue benchmark.) It did 46,516 saves a second, between 44,177 and 49,273 in each whole minute, and 4,292 per
server CPU-second. The longest gap was 110 ms, p99 was 86 ms, the slowest save took 3.9 s, and the audit passed.

**`crowd --nodes 1000` failed,** at 6c4bda1, in its only run. The nodes formed in 3.3 s (target 30), and 2,000 clients connected and
committed in 0.66 s. The median idle node took 0.17% of a core and 24.8 MB, or 0.48% and 28.5 MB with data (targets 0.5% and 30 MB).
But even without faults the cluster did only 825 of the 1,500 saves a second offered, with a p99 of 6.3 s. Killing a log left a gap of
534 ms (target 1 s), with a p99 of 11 s. The scenario then ended with "transactions hung", so there was no audit. We do not know the cause.
The run that passed, in [scale.md](scale.md), offered 500 a second and used the `dist` build, so we took it for plain overload of the 32 cores.
A second run, to watch the processors, says that it is not only that. It ended with a clean audit, but did 2 saves a second in the five seconds
before the kill and 496 after it, while 14 to 52% of the machine was idle. [stalls.md](stalls.md#a-thousand-nodes) has what we found since.

## At 99d2e1e

On an idle 32-core VM (AMD EPYC) with a real disk, the `release` build, servers on 16 cores and clients on the other 16. Six of the cases, once each, on 16 nodes at 23,800 saves a second,
which was 70% of what 600 clients got. Without faults the p99 was 27.5 ms. The audit and the replica check were clean.

| | longest gap, ms | slowest save, ms | recoveries, with the return |
|---|---|---|---|
| kill (targets 150 and 450): a log | 68 | 162 | 3 |
| the sequencer | 24 | 98 | 2 |
| a proxy and a log | 18 | 58 | 2 |
| freeze (1,000 and 3,000): a log | 408 | 586 | 2 |
| a proxy | 487 | 706 | 2 |
| the controller | 543 | 701 | 2 |

We did not look into why the killed log took a third recovery.

## At facb23f

Six cases on our own machine, idle, with a real disk, at 27,000 saves a second. Three kills had gaps of 9 to 31 ms, and a slowest save of 101. Two freezes and a partition had
407 to 501 ms, and a slowest save of 686. Roles were back within 2 s each time, so the new rule for [false alarms](starvation.md#sitting-still-after-false-alarms) did not get in the way.

## At cb17b8f

All 50 cases again, once each, on our own machine, idle, with a real disk and the `dist` build, at 27,400 saves a second. The audit and the replica check were clean.

| fault | longest gap, ms | slowest save, ms |
|---|---|---|
| kill (targets 150 and 450) | 55 | 130 |
| freeze (from here on, 1,000 and 3,000) | 532 | 713 |
| isolate | 549 | 742 |
| mute | 521 | 647 |
| deafen | 629 | 798 |
| split | 487 | 808 |
| sever | 507 | 733 |

## At ee025381, on a busy machine

`failover --rate 22000 --length 2s`, once. Other programs used the machine, and the p99 was 90 ms without faults, so only the gaps can be held against the targets: 50 ms for a kill, and 350 ms otherwise.

| | longest gap, ms | slowest save, ms | p99 back under 180 ms, s |
|---|---|---|---|
| kill the front | 47 | 306 | 0 |
| freeze a log | 41 | 230 | 0 |
| freeze the controller | 29 | 323 | 0 |
| freeze the front | 316 | 1,073 | 1.25 |
| isolate the front | 312 | 2,358 | 2.0 |

Twelve cases at 20,000 a second with `--data 100MB` had gaps of at most 44 and 319 ms. There a few saves took 4 to 5 s, and ended in the case after the front's. Our guess is the line of turns for the hottest folder, which drains slowly. We did not trace it.
By arithmetic, at 70% load the backlog of a 300 ms pause takes another 700 ms to drain, so a p99 that is back within a second has no margin.
