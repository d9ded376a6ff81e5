# Hot ranges

**As it stands:** a transaction that loses a conflict waits in a line at the resolver, and gets a committed version when its turn comes. [The lines have since been rebuilt](contention.md), and the key's value comes with a turn again. A client whose turns are slow,
come to nothing or hold up bystanders gets at most a sixth of the time ([below](#a-slow-or-hostile-holder)). Early and rushed turns are gone ([batching](batching.md)).

## The problem

One key admits one read-modify-write for each round of read version, read and commit. With 500
closed-loop clients of which 3% of transactions want one counter, nearly all the clients end up at that
counter. The aims were 750 hot commits a second, at most 2.5 attempts for each, and a p99 within three
times the median, for a program that uses only the standard retry loop.

## Options

`ledgerline bench hot --clients 500`, 5 nodes, 5 s, one run each, one after another on a busy machine.
Data was on tmpfs, because an earlier comparison on the shared disk measured mostly the neighbours. The
figures are for the counter; the index page was within 5% of them, except for the first row (159 a second).

| after a conflict | commit | hot/s | attempts | hot p50 | hot p99 | others/s |
|---|---|---|---|---|---|---|
| retry at once | before `b841af6` | 221 | 409 | 1.7 s | 7.6 s | 7,000 |
| exponential back-off | `b841af6` | 403 | 6.9 | 0.12 s | 7.8 s | 12,900 |
| the resolver names a delay | `c66d3c0` | 331 | 2.1 | 1.5 s | 7.3 s | 10,400 |
| a line at the resolver | `607c285` without its change to the proxy | 439 | 2.0 | 1.05 s | 1.10 s | 14,200 |
| the same, and the holder's commit waits for no batch to fill | `607c285` | **735** | **2.0** | 0.60 s | **0.69 s** | 23,200 |

Back-off rewards newcomers, so some wait for many seconds. Delays were the starting design, and they do
save attempts. But they must guess how long a round takes, timers are good to a millisecond, which is a
whole round, and whoever loses with a turn goes to the back.

The line needs no clock. The resolver sees the winning write pass, waits until it is committed
([no longer always](#shortening-the-round)), and sends the next client that version, which also saves the client's round for a read version. The retry still
takes an ordinary read version as it begins to wait, and uses the later of the two, so no promise rests on
the line. Only transactions that also write the range join one: mere readers of a key that changed have no
reason to go one by one.

## Two cases that a simple line got wrong

**Wide transactions starved.** After a 20 s overload of Quillbox, saves were still finishing 5 s later with
ages over 20 s, and the mean stood at 1.5 to 2 attempts. Our reading: a save of up to 16 of a shared folder's
32 notes gets its turn at one note and loses at another. A tighter limit on work in flight changed nothing.
Since `aa0ff0f` a transaction stands in the lines of all that it reads and writes, and after losing with a
turn it has newcomers refused. The stragglers were then gone after 3 s.

**A queue's consumers lose at another key each time**, so each got an empty line and retried at once. They
now back off (`46b0074`). In an overloaded `bench queue` that took pops from 4.7 attempts to 3.8, and the
p99 of head reads 3 s after the overload from 27 ms to 6 ms (one run each).

## The first results

`ledgerline-bench hot --length 4s`, 5 nodes.

| | target | quiet machine, real disk (`46b0074`) | busy machine, tmpfs (about `e2f6e37`) |
|---|---|---|---|
| hot commits a second: counter, page | 750 | **636, 598** | 960, 705 |
| attempts | 2.5 | 2.00 | 2.00 |
| hot p99 over p50 | 3 | 1.15, 1.26 | 1.29, 1.28 |
| others' throughput, 50,000 a second in open loop | 95% | 100% | 99 to 100% |
| others' p99, against a calm run | 1.25 | 0.97, 1.13 | 0.77, 0.70 |
| throughput with atomic adds | 95% | 95.6% | 90% (one pair of runs, not alternated) |

**The rate misses its target on a real disk.** Through the C API, one run on tmpfs gave 513 a second with 2.00
attempts, against 907 for the Rust client just after it. A round is a dozen hops through event loops that
are busy with the others, and a sync.

## Again, after the changes for scale

At ad447cb, on an 8-core VM that also ran the clients, with 15,000 bystanders a second: 764 hot commits a second on the
counter and 696 on the page, at 2.00 attempts each. Bystanders kept 100% of their throughput, with a p99 of 0.93 times
its usual value beside the counter and **1.42** beside the page. Atomic add kept **93.0%**.

Queues, ten minutes of `bench queue --rate 4000` there: the median read of the head went from 3.20 to 3.35 ms and the
empty poll from 3.28 to 3.41. The same command had collapsed on an overloaded machine before there were turns.

## Shortening the round

All runs here: 5 nodes and the clients on 8 cores, one real disk, 500 clients, 3 or 4 s each, beside other people's builds and
clusters. The same binary gave from 620 to 1,025 a second as a sync took from 0.54 to 0.31 ms, so only neighbouring runs compare.

The stage metrics said that the append was two thirds of a round, and took two syncs: the holder's batch always found the logs
writing a batch of bystanders, or of the newcomer who was about to lose.

| | commit | counter | page | C API, counter |
|---|---|---|---|---|
| before | `a52771f` | 507 | 559 | 405 |
| a new segment is zeroed ahead, so that a sync does not grow the file (0.42 to 0.26 ms for three at once) | `9f6a6ec` | 532 | 732 | 418 |
| and no batch goes between one holder's and the next's | `e60e16a` | 969 | 1,025 | 445 |

The C API's naps were its whole deficit. They went for other reasons (`eb4c298`). Then we put timestamps on every step, in µs from
the holder's commit reaching the proxy:

| batch | checked | at the last log | synced | at the proxy | turn sent | at the client | commit sent | at the proxy |
|---|---|---|---|---|---|---|---|---|
| 37 | 128 | 264 | 782 | 871 | 1,006 | 1,139 | 1,307 | 1,384 |

| alternating runs | Rust | C API |
|---|---|---|
| the turn comes once its version is committed | 761, 760, 649 | 687, 600, 715 |
| **it comes early, and the read waits at storage** (`ff8c4a6`) | **830, 818, 775** | **724, 642, 776** |

The early version may never be committed. `client/src/cluster/turns.rs` says why reads can use it all the same, and why the bare
number must be kept from the application and from a commit. The mutant `read-early-turn-shown` drops the first of those, and fails
within 21 seeds. A turn comes early only if somebody is behind it and commits take under 3 ms, since a longer wait would be hedged.

**A loser** (in `ff8c4a6`, removed by `096461e`). The holder seemed to be queueing behind the answers to 32 bystanders at every
step, so we held those back until the next holder's batch was with the logs. That gave 682 and 745 against 656 and 681, and through
the C API 609 and 611 against 616 and 662. The steps stayed at 70 to 85 µs each: that is an idle core waking up, not a queue.

Not built:
- **Letting the next in line read the winner's writes before they are durable**, as Morty does. It is the only way to fit several
  commits in one sync, and an attempt could then see a state that never was.
- **Polling instead of sleeping** while there is a line. We reckon on a sixth of the round, for four cores. (Since built, and it was
  two fifths: [round-trips.md](round-trips.md).)
- **Sending the value with the turn.** It saves a hop for one key, nothing for a scan, and makes a promise rest on the resolver.

## Where it stands

At about `98550a5`, on the same busy machine, `scenarios hot --length 4s` and `bench hot --clients 500 --client-lib`, one run:

| | target | counter | page |
|---|---|---|---|
| hot commits a second | 750 | 847 | **748** |
| through the C API | 750 | 772 | **616** |
| attempts; p99 over p50 | 2.5; 3 | 2.00; 1.04 | 2.00; 1.19 |
| others' throughput and p99, at 50,000 a second | 95%; 1.25 | 100%; 0.84 | 100%; 1.14 |

An earlier run had a p99 of 1.26 times beside the counter. Atomic add kept 99.5% in one run and **94.2%** in the other. It is now measured in
alternating half seconds of one run, and a profile with 30% adds shows no cost of their own, so we take the spread for noise.

## On an idle machine

At `6c4bda1`, on an otherwise idle 32-core VM with a real disk: `scenarios hot` at full length, then
`bench hot --clients 500 --seconds 10 --client-lib` on `dev --nodes 5`. One run each.

| | target | counter | page |
|---|---|---|---|
| hot commits a second | 750 | 790 | **723** |
| attempts; p99 over p50 | 2.5; 3 | 2.00; 1.21 | 2.00; 1.12 |
| through the C API | 750 | **594** | **551** |
| its attempts; p99 over p50 | 2.5; 3 | 2.00; 1.11 | 2.00; 1.09 |
| others' throughput and p99, at 50,000 a second | 95%; 1.25 | 100%; 0.97 | 100%; 1.17 |

**Three of the four rates miss** ([no longer](round-trips.md#vigils)). Atomic add kept 98.5% of 117,089 commits a second (target 95%).

Queues, ten minutes of `bench queue --clients 16`, with four nodes and the clients on four cores, and data on tmpfs. Another
cluster was saturating the other cores. Pops ran at 2,200 to 2,800 a second, and the audit passed.

| | first minute | tenth minute |
|---|---|---|
| reading the head, p50 and p99 in ms | 0.93, 3.67 | 0.72, 2.81 |
| polling an empty queue | 0.96, 7.87 | 0.70, 5.25 |

The nodes' resident memory was the same, 194 to 201 MiB, at each of five readings two minutes apart.

## A slow or hostile holder

A job that scans a prefix, thinks for 0.55 s and writes one key there, lost to everybody, and so insisted on its next turn. That kept the others out for the 0.5 s that a turn could last,
which was too short for it, so it lost again. In the simulator the others kept 17% of their commits, and the job none. A client that simply took turns over all keys stopped every commit.

We thought of three cures.

- **No lines for wide ranges.** Then a wide transaction starves, which is what insisting was for.
- **A rest for the range after a slow turn.** A hostile client would make its turns just quick enough, and on a slow network every turn is slow.
- **A penalty for the connection**, which we built (`resolver/fairness.rs`). A turn may now last a second, so the job commits, and then goes without turns for five times as long.

A quick turn over a wide range would still be free, and its line would go on serving the narrow transactions in it one at a time, long after. So those count as *bystanders*: a turn that
holds one up is never free, and when it ends they leave the line.

The penalty falls on all of a process's transactions, since they share a connection. [Many connections](hostile-clients.md#many-connections) came later.

## At a round trip of 1 ms

One round is four round trips and a sync: the turn to the client, its read, and a commit as far as the third log's answer. To do 250 a second it would have to be three. The turn could carry
the key's new value, and so save the read. But that helps only a transaction that reads nothing else, and we did not build it.

## Sending the value with the turn

With the front of the pipeline on three nodes, a turn was eight one-way hops and a sync, and took 6.3 ms: the turn to the client, a read there and back, the commit to a proxy,
the payload to the logs, their word to the sequencer, its decision, and their answer. With proxy and sequencer on one node it is six. The read is two of them, and the only ones that are not part of a commit.

| how to lose the read | hops saved | why not |
|---|---|---|
| An early turn, whose read waits at storage | none | The data reaches storage two hops after the commit, and so does a read that leaves with an ordinary turn |
| Storage counts the logs' syncs itself, and answers a waiting read | 2 | Storage would hold batches that may never commit. That is another pipeline |
| The next holder reads the last one's writes before they are durable | 4 and the sync | An application could see a state that never was |
| The client reads an older version ahead of time, and the rest from the logs | 2 | It works for scans too, but each client would need a cursor |
| The resolver keeps the value, and knows from conflict ranges that it still holds | 2 | Wrong: a write need not have a conflict range, and another resolver may abort the writer |
| **Proxy and sequencer vouch for the value at the version of its batch** | 2 | built in 7f20b4e, and removed again |

The proxy notes the values that a payload's last holder sets, unless a later mutation in the payload may touch their keys. The sequencer keeps them if that payload is its batch's last and
the holder was not aborted, and sends them with the watermark. So each is a plain fact: *at this committed version, this key has this value.* The resolver only chooses
which fact to pass on, and the client forgets it if it reads at any other version.

That took four new safety rules, which had a model check, mutants (dd3b84f) and a story (9c08c93). The simulator gave rows with turns in 86 of 400 seeds, and found no wrong read.

`ledgerline-bench hot`, 16 nodes, 1 ms, through the C API, one short run each:

| hot commits a second (target 250) | 512 clients | beside 25,000 others a second |
|---|---|---|
| three nodes in front | 159 | |
| one node in front, and a holder's commit waits for its round like any other | 190 | 184 |
| **one node in front** | **216** | **203** |
| and the value in the turn | 303 | 266 |

With the value, each took 2.00 attempts, and in the open loop the others kept all their throughput at 0.83 times their calm p99.

**We removed it, and so miss the target by a seventh.** It served only a transaction that sets every key that it reads: one that scans, or reads anything else, waits for storage as before.
For that it was a second way for a value to reach an application, past the one rule by which storage makes every read right, and it ran through four roles. Urgent rounds for turns stay, since doing without them saved no CPU.
