# One node orders a small cluster's commits

**As it stands:** below 28 nodes, the proxy, the sequencer and the resolver share one node, so a commit takes two round trips and a sync. They part when that node is busy for
85% of a few seconds, if another node has time. A second thread takes its large writes, and each payload is encoded once for all four logs.

## The problem

[The new pipeline](commit-pipeline.md) had parted the roles from twelve nodes up, because one thread was full at 20,000 saves a second. That made a commit three and a half round trips,
with two waits for a round, and 42 messages for each round where one node needs 16. The median save took 12.8 ms at any load, against a target of 10. On twelve machines it was slower than the first design.

The profile showed why messages matter more than bytes. At 6,000 saves a second the sequencer took 0.41 of a core, and at 15,000 it took 0.48. A node that wakes finds its caches cold, and
a wake-up cost 25 to 40 µs, half of it in our own code. So the pipeline's cost was nearly all fixed, and went by the number of wake-ups in a round.

## The options

| | a commit, in round trips | |
|---|---|---|
| two proxies, and the sequencer with the resolver | 3.5 | 57a806a |
| the same, without the logs' word that they hold a payload | 3 | Not built. Every commit would again wait for every proxy's links, which is what the design was to end |
| logs answer the proxy, and read versions come from the logs | 2.5 | Not built. A read version could then name a batch that never commits, and it does not work with several teams |
| one node, as it was | 2 | Full at 21,700 saves a second |
| **one node, made cheaper** | 2 | c0b2198 and the commit after it |

One node spent 45 µs on a save when it was full: a fifth in the kernel's sends, a quarter copying and checksumming the payload four times, and a sixth in the resolver. What we changed:

- **A payload is encoded once**, and the four connections share its bytes (`Peer::notify`).
- **A write of 64 kB or more goes to a second thread.** The connection stays the same, so nothing overtakes anything. We had first meant to give payloads connections of their own, which would have cost a send and a wake-up more for each log.
- **The logs hear a watermark when somebody is given it**, or with the next decision, and no longer in a message of its own. Storage still has it a round trip before the reader comes.
- **A node no longer polls its long-lived futures at each wake-up** (`seldom.rs`), and a connection that answers at once no longer wakes itself to write.
- A lone proxy's rounds are 1 ms apart, as the clients' are, and not 0.75.

Sixteen nodes on 8 cores, 1 ms, a real disk, one run each, beside other work:

| saves a second | | save p50, p99 | its read version; its commit | saves for each CPU-second |
|---|---|---|---|---|
| 7,000 | parted | 12.7, 23.7 | 4.1; 6.9 | 1,440 |
| | one node | 9.2, 14.9 | 3.8; 3.8 | 1,780 |
| 16,000 | parted | 16.7, 58 | 4.9; 9.2 | 2,730 |
| | one node | 12.0, 48 | 4.4; 5.5 | 2,910 |

[docs/results.md](../docs/results.md) has the final figures.

## What it costs

- A frozen proxy is now a frozen sequencer, in a small cluster. That stops everybody for a recovery, and not only its own clients.
- That node sends every byte four times. On a VM whose network carried 205 MB/s, that was the limit at 16,000 saves a second, while its thread had time.
  So it also counts as busy while its rounds of read versions, which queue behind those bytes, take over 10 ms. At first the two proxies would then have been joined again for their idle threads,
  and parted, without end. So two join only when they are nearly idle and have little in flight. A cluster that has parted for a burst stays so until then.
- At 32,000 saves a second the node is 85 to 88% busy, so it parts in some runs and not in others. Held together, it had a p99 of 27 ms, and parted 31. We left the threshold, since with many connections it is already late.
- With data beyond memory, both ten-minute runs parted, and ended with a log on a storage node although there were seven pipeline nodes. We have not found out why.
- The roles part by a recovery. At first they did so only on a 30 s average, and only onto idle nodes of the pipeline class. With 2,000 connections the one node was full at 7,000 saves a second,
  had not parted after 45 s, and did 750. So proxies now grow on the last three seconds' load, onto any node with time, and only shrink on the average, which is now of 10 s.
  Letting every role grow that way was a mistake: the sequencer's node was still hot from its proxy, and got four resolvers, by five recoveries in 17 s.

## What we left

- **Link-time optimisation for `--release`.** The `dist` profile has it, and is a tenth cheaper. Tests would need a profile without it, and so a second build of RocksDB.
- **Handing out a read version before it is confirmed**, and holding back the first read's answer instead. That would save a round trip of every transaction, but only where the proxy
  knows the watermark without asking, and only for programs that never ask for their read version.
- **Shifting each client's rounds to arrive just before the proxy's.** It would save 0.4 ms of 9.
- **Holding a payload back to share a write with its decision.** It would save 2% of the servers' CPU, and make every read version wait for the resolver.
- **Turns at a hot key without rounds of their own.** We took those extra rounds for a large cost at 32,000 saves a second, where one save in fifty conflicts. Without them the servers' CPU was the same, and the hot key did 190 a second for 216.
