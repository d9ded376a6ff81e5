# A skeleton of the pipeline's traffic, and a model of its rules

**As it stands:** of seven patterns of messages, only one held Quillbox's peak with a median under 90 ms on every set of hosts: conflict ranges are checked on arrival, and one small team of logs makes the order durable.
The skeleton stays as the reference for what a set of machines can do, and is run beside the product.

| file | |
|---|---|
| `skeleton.rs` | Plays the messages, sizes, batching, quorums and syncs of each pattern, with no store behind them |
| `steps.txt`, `steps2.txt`, `results.txt` | The steps of two runs on 255 VMs, and what they measured |
| `tabulate.py` | Makes such a table from every machine's output |
| `model.py` | Draws histories of the chosen pattern, with recoveries, and fails without any one of its rules |

## The question

At 150,000 saves a second, [eca5f8b1 took 111 ms a save](../where-the-time-goes.md), and its machines mostly waited. Is that our code's fault, or the pattern's?

## The patterns, measured

Each row has two to six steps of 4 s, on 71 pipeline VMs, 120 for storage and 64 clients. The roles moved to other hosts between steps, since hosts differ by more than most patterns do.

| pattern | thousands offered; done | save p50, ms | commit p50 |
|---|---|---|---|
| eca5f8b1's | 150; 123–149 | 136–375 | 99–286 |
| the same | 250; 150–239 | backlog | |
| FoundationDB's | 150; 147–150 | 190–211 | 172–188 |
| logs tell proxies, not the sequencer, that they hold a payload | 250; 174–232 | backlog | |
| and conflict ranges bypass the sequencer | 250; 232–250 | 88–221 | 55–137 |
| and are checked on arrival | 250; 241–250 | 87–159 | 46–96 |
| an order team, with checks in order | 250; 219–250 | 99–139 | 53–81 |
| **an order team, with checks on arrival** | 250; 242–249 | **65–84** | **29–41** |

- **The pattern is at fault.** With no store logic at all, eca5f8b1's messages were no faster than the product.
- With a twentieth of the reads, the last pattern once did 593,000 at 94 ms on 69 pipeline VMs, and 998,000 at 54 ms with a fifth of the bytes as well.
- Its p99 at 250,000 was 200 to 570 ms, and a ping's median 5 to 9. Five and a half idle round trips stayed far off.
- A resolver that stalled for 100 ms each second left p99 at 139 ms, against 245 with checks in order. That was measured once.
- The VMs' network is a tunnel on their own cores. It costs 30 µs a packet and 3.8 ms a megabyte, and is full near 1.5 cores.

The skeleton plays no TLS, backup, conflicts, retries, admission or heartbeats, and it sheds load at starved VMs. So a product is slower.

| for each node, in the last pattern: thousands of packets a second, both ways; MB/s in, out | 250,000 saves a second | 600,000, with few reads |
|---|---|---|
| the sequencer | 15; 1, 2 | 14; 1, 4 |
| 4 order logs | 26; 1, 4 | 38; 1, 14 |
| resolvers | 7 × 15; 44, 1 | 8 × 22; 92, 1 |
| proxies | 24 × 19; 50, 151 | each with a log: 56 × 20; 160, 230 |
| logs | 32 × 11; 100, 75 | |
| 120 storage | 17; 24, 23 | |
| 64 clients | 37; 52, 25 | |

## Running the skeleton

```sh
rustc --edition 2021 -O -C panic=abort skeleton.rs
./skeleton --hosts A,B,C,... --me INDEX --layout pipeline=71,storage=120,clients=64 \
    --data FOLDER --start-at UNIX_TIME --steps-file steps.txt >skeleton.jsonl     # on every machine
./tabulate.py FOLDER_OF_ALL_RESULTS
```

Start every process at least 30 s before that time. `--prefix NAME` stands for the hosts NAME0, NAME1 and so on. `--layout` lists the pools in the hosts' order, and skips a pool of any other name.
Without `--me` it only checks the steps, and prints their length. `--steps` takes them on the command line, with `;` between them.

**The reference for the peak** is this step, which takes six seconds. Play it with three values of `shift`, and take the median:

```text
name=cut,rate=250000,design=cut,p=24,t=8,r=7,ride=1,stream_us=6000,round_us=3000,ranges=790,probe=140,shift=0
```

| knob | |
|---|---|
| `design=now` | eca5f8b1's pattern, intervals and counts: 22 proxies, 7 resolvers, 10 teams. The steps have rounds 1.25 ms early, as when most hold a turn |
| `design=fdb` | A version, the resolvers, all logs, and a report. No early reads |
| `design=cut` | A home team syncs each payload at once. Proxies ask the resolvers. The sequencer writes a few bytes to the order team, which tells the proxies and gives read versions |
| the steps named `lean` | `now`, but the logs' word goes to the proxy, and read versions are confirmed once a round |
| `design=echo` | Single packets from all clients to one node |
| `res=seq,first,staged,local` | Ranges go through the sequencer; straight to resolvers, to be checked on arrival; the same, but checked in order, with `cutoff_us` to bound the wait; or to resolvers on the sequencer's machine, whose work a delay imitates |
| `word=seq,proxy`; `ack=seq,direct`; `grv=logs,seq,order` | Who hears that logs hold a payload; who hears that the order is durable; who confirms read versions |
| `p r t team s c shift` | Proxies, resolvers, teams, a team's size, storage, clients, and the rotation of the pool |
| `round_us proxy_us seq_us client_us stream_us lazy_us` | Intervals |
| `colo home relay ride eager early sync` | Proxies on the logs' nodes; a fixed team; storage nodes for each relay; commits wait for the client's round; orders do not wait for the proxy's; early reads; `fdatasync` |
| `rate secs warm_ms bytes ranges probe readpct cpu stall stall_ms` | The load. `cpu=100` spins for each item about as long as the product works |

## The model

It is of the pattern as it was first drawn up, and not of the product's code.

1. A proxy sends a payload to a team of logs, which syncs it. Meanwhile resolvers check its transactions' ranges. One that passes is *pending* there.
2. The proxy orders those that have three holders and every verdict, and *withdraws* the others.
3. The sequencer sends each round's decisions, a *cut*, to the resolvers and to four logs, the *order team*. A cut commits on three.
4. Later, the logs *file* the committed batches in their segments.

`./model.py 15000` passes so many histories, and then finds one that fails for each of these clauses that it leaves out:

| rule | |
|---|---|
| V1–V4 | A reader joins no round that has left. Three unsealed order logs answer. Their median is the read version, and is given out only once it is committed |
| C1 | A resolver refuses a transaction that read a pending write, or a write after its read version |
| C2 | If U writes what a pending T read, U's verdict waits until a cut has named T |
| C3 | Only cuts, taken in order, end a pending entry |
| C4 | An order needs every verdict, and never follows a withdrawal |
| C5 | The sequencer withdraws the orders of a dismissed proxy, or of another routing |
| C6 | A new resolver refuses reads and probes from before its first cut. A proof counts only if its resolver has the read version's cut |
| D1, D2 | Three logs have synced each payload, and the same three hold all payloads of a batch |
| D3 | Three order logs commit a cut, and report no number beyond a gap |
| D4, D5 | Cuts and payloads are kept until three logs have filed them. A seal's reply tells what is filed, not what is committed |
| R1, R2 | A recovery seals the order team by the rule for witnesses, and a restart seals. The other teams then assemble what they can from the witnesses' cuts |
| U1 | A commit in doubt is fenced, and then searched for. A dismissed proxy's commits are in doubt, never refused |

Its keys are points. It has no past maps of resolvers, chunks, versionstamps, turns, Paxos or standby.
