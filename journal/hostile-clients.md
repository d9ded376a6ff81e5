# What one client can cost

**As it stands:** work that a request can make long is counted, and done in steps of a few milliseconds. Work that was quadratic
remembers what it has been through. What cannot pause is bounded by a limit, and refused with the reason. Memory that clients hold is
shared by one rule: nobody takes more than they leave free. `scripts/fuzz-cost` searches for what is left.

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

## What is left

- **The 50 ms are missed for the largest commits**, as just said. A profile shows copies, checksums and page faults, spread over every role that a node of a small cluster has.
  A node of 256 MiB gives freed memory back at once, so each copy faults anew. Nothing there grows faster than the request.
- A client may open any number of connections, and each has its own share. Quotas would need certificates that tell clients apart.
- One client can use up the memory for reads that wait for the disk, and others' are then refused until they retry.
- A batch of atomic operations on more large values than fit in memory is gone through once for each slice. It pauses, but the replica lags.
- A log that sorts a very large batch for many subscribers does not pause. The fuzzer's three nodes do not reach that.
