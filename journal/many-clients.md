# Thousands of light clients

**As it stands:** every client has its own connections to the proxies and to storage, and nothing gathers the requests of many. A client's pings to a silent proxy back off from 20 ms to 250.
Over 2,000 clients, sixteen nodes do 12,000 saves a second within a p99 of 25 ms on loopback. **The target, 32,000 at 1 ms, is missed.** The proxies' system calls are the limit.

## The problem

Quillbox has a few thousand client processes. Each begins some 50 transactions a second, so none of its requests shares a write with another. A save with its syncs is then about nine
requests and nine replies, each a system call, and four of each are at a proxy. Our figures came from six clients, whose requests travel in bunches.

## Measuring it

`ledgerline-bench quillbox --connections 2000` opens that many databases in a few processes. Two parts of the test bed fill before the servers do.

- **The clients' network threads.** With 330 databases each, all that a request touches is out of the cache. Six threads were full at about 13,000 saves a second. Real clients have a core each, so give them `--threads 4`.
- **The forwarders**, which make two system calls for each of those 18 messages. Four are full at 12,000 a second. With seven, the one in front of the proxy is still the first thing to fill.

| how to do without forwarders | why not |
|---|---|
| `netem`, or `TCP_TX_DELAY` with the `fq` queue | Our kernels have neither |
| The load generator takes over `send` and `connect`, and delays its own writes | A hundred lines of `unsafe` to refine a figure that misses anyway |
| **Measure on loopback too** | chosen |

Light clients send the same messages at any round trip, so loopback gives the servers' true load, and flatters only the latency. The two runs are bounds on the real figure.
Both overstate what a send costs, since on one machine the sender also does the receiver's part of TCP, and wakes it.

Sixteen nodes, data and logs in memory, one run of 10 s steps each:

| round trip; cores for nodes, forwarders, clients | saves a second | p50, ms | p99 | saves a server CPU-second | busiest proxy, cores |
|---|---|---|---|---|---|
| none; 15, 0, 15 | 12,000, twice | 4.2, 4.2 | **11.3, 13.6** | 1,540 | 0.75 of two |
| | 16,000 | 5.3 | 80 | 1,800 | 0.88 of two |
| | 20,000, while a third proxy was added | 6.8 | 207 | 1,920 | 0.83 |
| 1 ms; 12, 7, 11 | 8,000, twice | 12.4, 12.3 | 110, 146 | 1,420 | one, with the sequencer; its forwarder was 94% busy |
| | 11,000, while a second was added | 16.0 | 127 | 1,380 | |

A request costs a proxy about 30 µs, of which two thirds are the kernel's. So 32,000 saves a second would take five or six proxies, and sixteen nodes have no room for them.

## A collapse

With 14,000 saves a second offered to one proxy, goodput fell within ten seconds to about 700, and stayed there with the proxy's core full.

An overloaded proxy holds back read versions. A client that hears nothing for 20 ms pings, to learn whether its link is cut, and after the answer it waited another 20 ms. With 2,000 clients waiting,
that is up to 100,000 pings a second. They kept the proxy overloaded, so it admitted less, and more clients waited. Six busy clients never showed it, since each always hears some answer.

Now each ping that is answered doubles the silence before the next, up to 250 ms, and each wait that needs no ping takes an eighth off. The same run then did 9,750 saves a second over 16 s, and had done 1,780.
That is not all the pings' doing, since the later build also added a second proxy after 8 s. In those first seconds, on one proxy, it did 6,000 to 8,500 a second, and the earlier build fell from 4,800 to 2,000.

The price: a link that breaks while its proxy is overloaded, or while a transaction waits long for a turn, is noticed after up to half a second, and not 60 ms.

## The test bed's limit, and the cluster's

With socket threads, one run of 1,500 closed-loop clients over 2,000 connections did 5,960 saves a second at 1 ms, while a forwarder was full. The simulator's cost model has no forwarders, and a core for each client.
`ledgerline-sim --seed 1 --nodes 16 --data 200 --length 500 --clients C --proxies P --socket-threads T --rate R`:

| clients | proxies | socket threads | the most tried that had a p99 within 25 ms | the most done |
|---|---|---|---|---|
| 18 | 1 | 4 | not sought | 33,000 |
| 2,000 | 1 | 1 | 9,000 | 10,500 |
| 2,000 | 1 | 4 | 18,000 | 24,000; 20,000 when 30,000 or more were offered |
| 2,000 | 3 | 1 | 24,000, with proxies 79% busy | not sought |

So by the model the cluster does three to four times what the test bed showed. **A lone front still keeps only 60 to 73% of its top rate, where 80% is wanted.** At 12,000 a second, the servers took 5.2 cores for 12 clients, and 7.1 with three proxies for 2,000.
The model's socket threads only divide the sockets' prices, and cost nothing themselves, which flatters the third row.

With the cluster's own choice of proxies, a sudden 18,000 a second got only 6,000 done in the first step of 3 s. In the next two there were more proxies, and all were done within 25 ms. So a short step measures that growth, and a real run needs a longer warm-up, and `--round-trip 0`.

## What to try next

- **Write a proxy's replies on other threads.** That is about half of its time, and it would not save CPU.
- **Ask any node for a read version**, and let that gather the requests of many clients. It spreads three of a proxy's four requests over the cluster, for one more round trip.
