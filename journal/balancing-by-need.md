# Balancing by need

**As it stands:** each server's bytes are brought near a target that follows from its machine, zone and disk. Work is counted, not timed. It moves only off a server that is short of time,
once it has lasted longer than the move takes. Copies that restore nothing take a quarter of each node's idle time.

## The problem

On 120 servers the distributor copied 285 GB after the load had ended, four fifths of all copies, with no server failed or added. Smaller cases showed four causes.

- Any difference of 20% in a few seconds' requests started balancing, however idle the servers were. Light reads that shifted every 10 s had 98 to 163% of the data copied each minute.
- A key too hot for any server kept it running for good, and drove all other shards off that key's owners.
- A fair share was the data divided by the nodes. Beside one machine with twelve nodes, like small machines stayed 2.6 to 3.5 times apart.
- Copies were limited in bytes, plus twice what the source was being written. Small rows then filled the servers, and doubling a cluster at 60% load took p99 to a second.

## One sum, still

A move must still lower one sum over all servers, so balancing still ends. Two things in it have changed.

- Bytes count against a target. Targets are filled like water: equal, up to what a disk, then a machine, then a zone can hold (`plan/targets.rs`).
- Work counts only beyond 1.1 times a server's part of it. It can always speak against a move, but for one only where there is need. Then it is worth a quarter of an equal share of bytes at most, so a hot key's owners keep three quarters of their data.

| what shows need | why, or why not |
|---|---|
| Time that the event loop is busy | A host that withholds processors would move data, and move it back |
| Counted work alone | It cannot know the hardware, or the disk |
| A capacity for each server, from the ratio of the two | It puts the noise into the sum itself. And an idle node's fixed costs make its capacity look tiny |
| **Both: busy time opens the gate, and counted work decides** | Noise can only bring forward a move that evens the counted work, and that move is made once |

A disk's target goes by what it holds and what it has to spare, with a small weight on the latter. Space comes back long after a shard has left, so a target in proportion to free space would feed on its own moves.

One server that drifted past a tenth used to have all evened out: 16 real nodes under the steady main job moved 4% of the data for it. Now only servers that are off by a twentieth take part.
With the same job, 500 MB at 4,000 saves a second, they copied 84 MB during the load and 11 MB in the next ten minutes: 0.7% of all copies, or 2.2% of one.
No server was short of time, and the old planner had made no storm at that size either. Only the planner's model has run such a load on busy servers.

On real nodes, light reads that shift every 10 s now copy nothing, and like machines beside a large one end within 5% of each other.

## Copies give way

The distributor says whether copies can wait, and the heartbeats carry that to every node. Then source and destination each charge a chunk's counted work to a quarter of their idle time, or to 4% of all time if that is more or commits are being slowed.
Chunks have 128 KiB, and a destination copies four shards at once.

Feedback from latency was rejected [before](shard-moves.md#pace). An urgency for each move would need a new layout of the map, and balancing waits during repairs anyway.

Five real nodes with 3 million rows of 100 bytes were joined by five more, under 9,000 transactions a second, which kept the busiest 60% busy. One run each, on a machine with a load average of 85, so calm is not calm.

| spans of 4 s | p50, ms: calm; while copying | p99 | copying took |
|---|---|---|---|
| before | 14 to 19; 220 and 537 | 74 to 190; 688 and 839 | 5 s |
| after | 13 to 20; 13 to 23, and once 61 | 86 to 328; 61 to 116, and once 312 | 24 s |

A later run at 7,000 a second had a p99 of 16 to 45 ms before, and 26 to 32 while copying. With each old node on a core that other work shared, 6 million rows and 60% of the top rate, the worst second's p99 was 312 ms against a calm 297,
but its p50 was 190 ms against 4. We could not tell that from the machine's noise, and it has not been run on a quiet one.

## What failed

- Timing a load from its last rise was not enough. Smoothing keeps a load on the books for seconds after it has gone, and it then seems to have lasted: the model copied five times its data under a load that jumped every 3 s. A fall now restarts the clock too, and it copies nothing.
- A busy server was searched for moves, and gave up shards for a small gain in bytes that nobody needed. We first blamed merges of slivers.
- Copies at first gave way in an empty cluster too, until the news of a load had gone round. On 136 simulated nodes the fullest server then had 1.42 times the mean during a load of 600 MB, against 1.13 before. Without that it had 1.24, and with all later changes 1.10, at the same speed as before.
  Letting work speak against no move changed nothing (1.21). Letting it speak for any gave 1.08, which is not worth a rule.
- Our first runs showed p99 four times the calm one, with servers no busier than before. All nodes were in one scheduling group of a crowded machine, and so the destinations took the sources' processors.

## Not done

- The prices of work are from one profile, and a read costs the same whether or not it meets the disk.
- Dropping a shard is not paced. It costs a source's engine about as much as the copy costs its event loop.
