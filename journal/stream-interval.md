# An interval for the commit stream, in place of relays

**As it stands:** from 100 storage servers up, a log sends each subscriber one message in an interval of 10 µs for each server, so at most about 25,000 a second in all. Commits never wait for it. Reads of the newest version wait half of it: 4.5 ms at 1,000 nodes. Relays are not built.

## The problem

Every storage server must hear of every batch, if only that it has nothing for it. Each log sent a message to a quarter of all servers in every round, so its work was rounds times servers, at any load.

## Options

| option | verdict |
|---|---|
| Relays, each with one cursor for 32 servers | With one team, a round is still a message to every server, and a few more. So they do nothing for 1,000 processes on 32 cores, once teams follow the load. They add a hop, a role that can fail, and every byte once more. Not built |
| Send only to servers that the batch concerns, and let a waiting read ask | A round trip for most reads, with a message to each team. Under load every server always has a read waiting. Not built |
| Longer rounds | Every commit pays |
| **One message in an interval** | Chosen: about 60 lines, and no new state or message. Every entry is still sent, in order |

All teams send to one server at about the same version, since it can apply nothing until it has heard from each. A cursor waits two intervals longer before it asks another log.
A log still picks out each subscriber's mutations from each batch, which the simulator does not price.

## What each change gained

Modelled: 1,000 nodes, 15,000 saves a second, a round trip of 1 ms, one seed, 0.3 s.

| | save p50, p99 | sync p50 | a log's core | all servers' cores |
|---|---|---|---|---|
| 24 proxies, 5 resolvers and 16 teams, as by size | 19.9, 49 | 6.6 | 0.60 | 101 |
| [one of each](shape-by-load.md) | 14.9, 37 | 6.9 | **1.00** | 17.2 |
| and an interval of 9 ms, first version | 10.8, 28 | 7.9 | 0.72 | 13.2 |
| the same, with early reads one interval in the past: not kept | 9.2, 28 | 6.3 | 0.74 | 13.6 |
| the interval as it is, on a later build | 11.0, 26 | **8.5** | 0.53 | 10.2 |

The first version sent twice the messages that it should. We blamed the watermark's steps, but a reply ended after 256 kB of batches had been scanned, however little it held.

**Reads pay for it:** a sync takes 1.6 ms longer at this size. Early reads in the past win that back, and need only that clients are told the interval. Beyond a few thousand servers, relays would be the better design.

## A thousand processes still miss their target

[One run](earlier-results.md#a-thousand-processes-on-one-machine) on 32 cores did 4,200 of 5,000 saves a second. The last build that was tried there did 1,500 with a p99 of 1.5 s.

We do not know what binds. A profile on a busy machine, at 1,450 saves a second, had the storage servers at nine cores, which is about 100 µs for each message where the interval assumes 50. Each log had half a core, a quarter of that in waking its subscribers.
To try next: a longer interval where cores are shared, and `crowd` with nodes kept for the pipeline. Nor do we know why the restart took 71 s.
