# A review of the failure detector, and of balancing

**As it stands:** [silence-and-load](silence-and-load.md) and [balancing-by-need](balancing-by-need.md) were read for faults and then tried, apart from their design.
That found two bugs in the detector, and no wrong answer or loss. All real runs were on one host with a load of 85 to 115 on 32 cores, so their times are rough.

| bug | now |
|---|---|
| [beats-excuse-endless-turns](bugs/beats-excuse-endless-turns.md): a sequencer that ran only for moments stayed for 17 s, against 4.5 s before the beats | fixed |
| [silent-spare-doubles-gap](bugs/silent-spare-doubles-gap.md): the sequencer with the next spare costs 600 ms | open |

## Gaps between commits

The simulator struck one or two machines, with the four clients of `failures/gaps.rs`. Each case ran on one seed. The victims were the sequencer, the controller,
both, two logs, a log with either, and the controller with another coordinator. Among seventy, they included logs of the order team.

| fault | longest gap among five, ms | among seventy, with an order team, without the spares' cases |
|---|---|---|
| power is cut | 421 | 435 |
| frozen | 416 | |
| sends nothing | 406 | |
| receives nothing | 526 | 468 |
| the disk hangs | 519 | |
| the event loop hangs | 1,357 | 1,134 |
| full packets are dropped | 1,337 | |

Each fault that stopped commits was noticed. A sequencer that dropped full packets took four recoveries in six seconds, and a controller three. Why was not traced.

On five real processes with TLS, once each: 444 ms for a frozen sequencer, 349 with the controller, and 362 for two logs. With only the event loop's thread stopped, by `ptrace`, the sequencer took 1,140 ms, and with the controller 1,961.
The fault harness kept every promise through freezes, one-way and partial partitions, hung and empty disks, machines that only dial out, and a replacement. Its longest gap was 523 ms.

## What held

- **Certificates.** Under a P-384 authority of eca5f8b1, three nodes with its certificates and two with new ones formed a cluster. Operators, clients and tenants of both kinds were served, and a running node took a new certificate.
- **Stored data.** eca5f8b1 wrote 6,000 rows in 153 shards on five nodes. This build opened them on seven, and gave the same bytes for the whole range. `check` agreed.
- **Repair beside balancing.** Under load, with 28 of 63 shards moving to new nodes, the distributor's node was killed. With `--replace-after 2s`, three copies were back after 3.1 s, against 2.8 before the change. That was only 130 MB.
- **The client's packed map,** by reading. An entry only chooses whom to ask, and a server refuses what it does not hold.
- **The collector's early freeing,** by reading. Only the collector appends to its files, it notes each last key before it repoints a row, and a file from before a restart waits for the lap's end.

## Wrong guesses

A proxy's mark on a dismissed resolver is not cleared at a restart, but it belongs to that boot. A client cannot depose a controller with a `Beat`, which only nodes may send.
A sequencer with long turns is replaced within two seconds, by either build, as long as no other machine has stalled.

## Not tried

The limits on moves count in `--shard-size`, while shards may now grow to a 65,536th of all data. Once they are four times that size, one routine move can fill a destination's allowance for repairs too.
The repair then waits for that move, which no longer gives way.
