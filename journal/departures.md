# Fewer packets and bytes around a proxy

**As it stands:** with five proxies or more, a busy client's commits leave with its next round of read versions, in one write to one proxy. Each resolver gets only the probes that touch its keys, and its proof counts by itself.
Nothing gathers the requests of light clients.

## The problem

On VMs a packet costs 30 µs, and [a proxy passed 20,000 a second](where-the-time-goes.md) at 150,000 saves. Every resolver was sent all of a request's probes, and one that was slow or behind cost the whole round its early reads.

## Each change, modelled

`ledgerline-sim --seed 1 --nodes 48 --data 60 --length 400 --rate 30000 --proxies 6 --resolvers 6 --log-teams 2`, once for each, before conflict ranges went straight to the resolvers.
There are twelve clients. The last build also has some changes to placement. The proxies' nodes are also storage.

| each second | before | divided probes | and commits with the round |
|---|---|---|---|
| MB into a resolver | 11.5 | **6.2** | 6.7 |
| MB out of a proxy's node | 93 | 87 | 87 |
| a client's writes, to storage too | 13,160 | 13,140 | **12,360** |
| reads at a proxy's node, from all peers | 15,140 | 15,360 | **14,520** |
| a save's median, ms; its commit | 15.3; 10.2 | 15.4; 10.2 | 15.8; 10.6 |

**A commit pays 0.4 ms, and a client saves 780 writes a second, not 2,500.** A round's transactions get their version together, so their commits had already shared a write.
In [the skeleton](pipeline-experiments/README.md), one step without it took 156 ms where earlier ones took 60 to 124, but so did the next two, which had it. So the gain on separate machines is not shown.

So only a cluster whose proxies' own rounds are a millisecond apart does it, which is from five proxies. A smaller one sends as before.

| option | verdict |
|---|---|
| A commit waits for whatever round comes next | Rounds are held back for up to 100 ms under overload, and a light client has none coming |
| **It waits only while the rounds' pacer does** | Chosen. A client whose last round left over an interval ago never waits |
| The round follows the commits to the proxy that last answered | A client would never leave its first proxy, so proxies would be unevenly loaded |
| **The commits follow the round,** if its proxy has answered within a second | Chosen. A frozen proxy gets commits for one hedge's wait longer than before |

## Thousands of light clients

This is argued. At the peak, each of 3,000 clients begins a transaction every 4 ms, so none of this helps it. A million requests a second and their replies are two million packets at the proxies.
That is 60 cores at 30 µs: 83,000 packets for each of 24 proxies, where a VM's tunnel is full at about 46,000. Storage meets twice as many, but on 120 machines.

| option | packets | price |
|---|---|---|
| **More proxies** | The same, spread over 48 or more | Each is a peer more for the sequencer and the resolvers. It needs no change in the client, and is what we rely on |
| A proxy tells its clients to lengthen their rounds to 8 ms | Requests fall by about 60% | 4 ms more for each read version and each commit. Only right once proxies are full |
| Any node gathers the requests of many | The same at the gatherers, and a hop more | It is more proxies under another name, with one more trip |
| One client for each application host | A hundredth | It is the application's choice: threads that share a `Database` share its rounds |

A light client also keeps a connection to each proxy that it has tried, so 48 proxies have 3,000 each. [Many-clients](many-clients.md) has what was measured on one machine.
