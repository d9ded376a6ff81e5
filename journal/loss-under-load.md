# Lost packets under load

**As it stands:** while several loaded machines lose packets on many links, one is named lossy only if it loses them steadily, and three times as often as the others
([`verdicts.rs`](../crates/host/src/health/verdicts.rs)). Probes that are held in a row count once. This amends [judging-service](judging-service.md), and has not run on separate machines yet.

## The problem

While 256 noisy VMs [were loaded with data](where-the-time-goes.md#with-the-order-team), two recoveries blamed logs that "lose packets", and a resolver was dismissed as down. We have no traces of that, so the causes are by reading.

- A held probe counts only on a link that has lost packets. Under load every link has, so one stall of a tunnel counted once for each probe that was under way. Three stalls made a verdict.
- Roles stay if many machines have one problem. But the first to pass the threshold is alone, and has cost its recovery before the others follow.

## Options

The story has eight logs under 6 MB/s, each of which loses 3% of its packets for an eighth of a second, at random about every 1.6 s.

| rule | seeds with a false recovery | a lone log that loses 2% |
|---|---|---|
| as it was | 3 of 3 | gone within 5 s |
| three times the third worst loaded machine, and runs count once. The order logs were noisy too | 5 of 7, and one more for a broken link | not run |
| that, and holds in seven tenths of the window on any loaded node | 0 of 6 | **late on some of 200 seeds** |
| both demands only while more than two loaded machines lose packets on three links | 1 of 6 | in time on 600 seeds |
| the same with two links, on a later build | 4 of 8 | |
| **that, with the two changes below** | **1 of 10** | in time on 200 seeds |

Comparing alone failed since a verdict takes only three held probes, and such small counts differ threefold by chance. The third rule was late since a hundred packets between two probes of a link, which is all that "loaded" means, is no heavy load.
One bad machine spoils only one link of any other, so the last rule does not delay its verdict.

We had guessed that too few peers were losing packets at those moments. A trace of three failing seeds showed two other causes:

- Two had a broken link, which a lossy node reports as lost packets without any comparison. The verdicts on the VMs may have come that way too. That path now compares as well.
- One had 1.2% of its probes held, against 0.37%. So the peers' share now counts as at least 1%, and a node must lose over 1.5% of its packets one way to stand out.

**One seed of ten still has a recovery,** for a broken link on a node that is not lossy. The simulator loses a retransmission as often as the first try, though the burst is over, so a probe can take 1.4 s.
A link that is silent for a second is a fault by any rule that we have. So that story is [a patch](patches/bursts-of-loss.patch), and not in the suite. In the one that is, all logs lose a packet in 200 and one loses 4%. All eight were named before, and now only that one is, on 10 seeds of 10.

Counting runs once has only a unit test, since the simulator's stalls lose no packet.

## The resolver

A resolver that is silent for 300 ms is dismissed, whatever the cause. We gave it one more timeout for each tenth of its time that its host withholds. But the sequencer then complained of it within a stall of 450 ms, and it was dismissed all the same.
To lengthen that too would break the half second that a frozen resolver may cost, on just the machines where that is measured. A dismissal is no recovery, so the rule was left out.
