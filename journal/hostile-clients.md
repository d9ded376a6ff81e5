# What one client can cost

**As it stands:** work that a request can make long is counted, and done in steps of a few milliseconds. Work that was quadratic
remembers what it has been through. What cannot pause is bounded by a limit, and refused with the reason. A client is a certificate on a host,
and memory, the thread, turns and admission are [shared by client](#many-connections), not by connection. `scripts/fuzz-cost` searches for what is left.

## The problem

A review stopped a cluster in several ways with nothing but a client's certificate. The worst was a legal transaction of 4 MB, which froze
every replica for 215 s, and again after each restart. The fuzzers that we had look for crashes in decoders, and nothing measured cost.

So first came a meter. A timer on the event loop reads the thread's *processor* time every 2 ms (`--log-stalls`), which a busy machine hardly
changes. We chose it over timing each task in the simulator, whose model engine runs on the node's thread, and which has no page faults, TLS or resident size.

Three real nodes of 256 MiB, the worst of the three, one run each on a shared machine. The tests are in `crates/cli/tests/operations/costly_requests`.

| attack | before: stall, memory | after |
|---|---|---|
| 30,000 small clears, then 30,000 times a set and a clear over all | 27.7 s | under 10 ms |
| 100,000 clears over 3,000 watches | 8.7 s | under 10 ms |
| 200,000 small sets, then 1.9 million | 2.2 s, 350 MiB | 11 ms, 50 MiB |
| 200,000 reads against a full history, then 38 MB of conflict ranges | 3.4 s, 198 MiB | 31 ms, 41 MiB |
| an estimate for ten million ranges | 3.1 s, 849 MiB | 10 ms, 53 MiB |
| commits for a future generation, and 100,000 each of views, watches and statuses | 75 ms, 316 MiB | 41 ms, 99 MiB |
| scans past 105,000 cleared ranges, some too new for them | 2.2 s | 15 ms |
| 10,000 keys of 10 kB, and reads of them | 65 ms, 582 MiB | 18 ms, 169 MiB |
| ClientHellos: the event loop's share of the node's processor time | 99.9% | under half, which is all that the test asks |

The main job pays nothing that we can tell from noise. In five pairs of runs of the storage benchmark, side by side, the event loop took
18.3 to 19.7 µs a save before (mean 18.8), and 18.2 to 19.8 after (mean 19.0).

## Range clears

A clear walked every dead key and every tombstone under it. Gaps were meant to cure that, but one set below the range ended the gap.

- **Normalise each batch**, dropping what later clears overwrite. That makes one batch linear, but a thousand batches a second would each walk the whole window. Not built.
- **Keep clears lazy**, as a tree of versioned tombstones that every read consults. It puts a cost on the reads of the main job. Not built.
- **Remember what has been walked.** Each node of a segment's tree has a bit that a write resets and a clear sets, and tombstones that lie side by side are
  noted as one range. Built. Clears no longer make gaps, which removed two special cases.

Both halves skip what is done, so a clear that runs out of work is simply called again, and needs no cursor.

## Pausing in the middle of a batch

The window is multi-version, so half a batch is invisible to readers. Only three things must wait for the rest: freezing a segment, the start of
a copy, and a copy's chunk. We thought of building every large batch in a private segment, as chunked commits do, but an atomic operation and a clear need what lies below.

Before, the bases of atomic operations were gathered a last time and applied without a pause. Now a base can leave the window in between, so applying stops at a missing one and
gathers again. The simulator reached that in 3 seeds of 300, and a property test does at will.

## Watches

A write woke every watch of its key, and a clear every watch under it, each time. Now the watches of a key are one group, which a write takes out of the map until
the batch is over, and which is woken only if the value then differs. Absent keys are in a map of their own, which clears never look at.

A full budget used to refuse everybody, the nodes' own watches of the shard map included, and a refused watch never looked at its key. Now a refused one looks once, so its client polls.

## Long keys

The samples of sizes and of traffic were bounded in rows, which with 10 kB keys is 40 MB or more each. They now count bytes too. That gave 151 MiB, until
the engine's index was partitioned and the same test took 420: each such key had a partition to itself, and a file whose keys compress well has an index hundreds of times its size.
Counting the index towards a file's size gave 216 MiB, partitions larger than a key 169, and both 166. We kept both.

## The resolver

It cannot pause, since every commit waits for it. Many ranges must therefore come in order, which moves the sorting to the client, and lets one pass over the history check them all.
Widening many ranges into a few would need no rule, but a large transaction among small ones would then never commit. What is still too costly, about 20 ms for a batch, is refused as too old.

## Handshakes

A ClientHello cost the node's thread 1.5 ms, and its sender nothing. A limit on their rate would keep honest newcomers out with the rest, and still spend the thread's time.
So they have their own thread, and addresses take turns.

## What the fuzzer found

Its first 45 seeds found floods of requests to resolve commits (63 to 89 ms), whose fences also went ahead of the distributor's commits. They now wait in line.
Of 49 more, none passed the memory budget, and 6 held a thread for 55 to 75 ms. Seed 211 has taken from 57 to 134 ms in different runs. Each of those sends several megabytes of commits at once.

## The largest commits

Timing each poll of each task showed no one culprit. A pass over 10 MB of fresh memory takes 10 to 20 ms, and a commit makes about ten. Each step woke the next, and a scope ran
512 polls before it looked at its sockets, so they made one stall.

- A scope's turn now ends after 4 ms too (`00d681d`). Alone, that took seed 211 only from 95 to 66 ms: one poll of the proxy still made three copies, and one of a log four.
- So a payload is encoded once for all logs, a log hands over a batch without copying it if it can, and what passes remain have a pause between them. Seed 211 took 15 ms.
- A yield was not enough. The runtime polls the node's roles before its other tasks, so two long steps still ran back to back. After a long turn, and in a long read, we sleep to the next millisecond.
- Two sorts could not pause, and are no longer done for huge inputs. A log reads through such a batch, and a resolver leaves such versionstamped keys unsorted, at the cost of old reads among them.

We thought of sending every large commit in chunks. But conflict ranges and versionstamps cannot go ahead, so the class would have stayed.

Of 151 fresh seeds (from 1000, 1100 and so on to 1600), 150 stayed within 44 ms and 231 MiB. Seed 1310 took 70 ms and 313 MiB: 64 change feeds were each sent megabytes, which their one connection read
without a pause, so that no feed ran to find itself over its share. Only then did the pause count bytes in a row, and not those of one frame. It then took 30 ms and 178 MiB.

## Many connections

Every share was a connection's, so a thousand connections had a thousand. Connections that each held a little took a node to 292 MiB of 256, and now to 116.

**No design without identity can work:** a thousand connections that each act like an honest client are a thousand honest clients. The certificate alone would not do, since most
clusters have one for all applications, and nor would the host, behind a NAT. So it is both. Honest processes may still share both, so each rule has two levels, and is looser for the client.

| | a connection | a client |
|---|---|---|
| memory for requests, watches, cold reads and feeds | no more than it leaves free | twice that |
| buffers, and connections themselves | the largest is hung up on | of the client that holds most |
| the thread | 1 ms in a row | 0.25 ms, for all its connections, whenever others want it |
| wasted turns | none for five times as long | the same, but only for those keys, and on credit |
| admission | slowed alone, if it does two thirds of a proxy's work | likewise |

`scripts/fuzz-cost bystanders` has 100 users each try ten transactions a second on three nodes, beside a flood. They keep this share, beside 1 and 500 connections. Single runs of 5 s:

| flood | at first | in the end | by |
|---|---|---|---|
| gets; read versions; resolves | 97 to 100% | | |
| scans of 1 MB | 80, 99% | 100, 100% | perhaps noise |
| statuses | 3, 35% (on a busy machine) | 100, 100% | all who wait share one status |
| commits of 9 MB | 97, 100% | | |
| of 200 kB | 18, 69% | 100, 100% | see below |
| of 10,000 keys | 4, 7% | 100, 100% | |
| of one key | 34, 61% | 100, 100% | |

Admission slowed only read versions, which a flood of commits does not ask for. We first refused a heavy hitter's commits once there was a backlog. That is the first column: the news takes most of a second, and
by then storage has many seconds of work. So its bulky commits are now paced like batch work, and its small ones refused while 1,024 are under way. That changed almost nothing (4, 12%), since the attacker also
sent through the other two nodes as relays, and so was two clients, neither heavy. Relayed work now counts for whoever does most. We did not go back to see whether the first rule alone would then have done.

## Under a hard limit

Half of the seeds of `scripts/fuzz-cost` keep up one of the shapes that have filled a node's memory. With each node in a cgroup (v1) of its `--memory`, none was killed:
seeds 0..25 at 256 MiB peaked at 229 MiB, and seeds 0..10 at 2 GiB at 1,436 MiB. That is three runs of each shape at the one size and one at the other, on a busy machine, where a flood is weaker.
Its range clears meet a store that has not been restarted. `many_clears_of_keys_that_are_not_in_memory` has the other case.

A second reader ran it again after de3fcf10, on an overbooked machine. None was killed in seeds 0 to 9 at 256 MiB, where the largest node had 238 MiB, nor in seeds 0, 2, 3 and 4 at 2 GiB, where it had 1,630.
Seed 1, the appends, needs more disk at 2 GiB than was at hand. Seed 0 at 2 GiB held a thread for 58 ms, where the search allows 50. That was not looked into.

## What is left

- The resolver checks a batch in one step, which has taken 45 ms on a busy machine.
- A bulk load from one process is paced while others work beside it. We have not measured what that costs it.
- Users with no time to spare lose more than the table says, since a flood adds to each of their round trips. We have not measured that either.
- A certificate that is used from many hosts is many clients. One greedy client can take a node's 64 change feeds.
- A batch of atomic operations on more large values than fit in memory is gone through once for each slice. It pauses, but the replica lags.
