# Seeing a slow transaction

**As it stands:** a client sums its attempts by tag, with where their time went, and tells its proxy's node at most once a second. `top`, the console and the metrics show that.

## The problem

A tagged transaction of 5.5 s was too old at every attempt for 25 s. `top` had no row for it, because its attempts failed at a read and never reached a proxy. No server sees the time between a program's calls.

## The design

A tagged transaction is timed by the stopwatch that traces already had. Where waits overlap, each moment counts once, and what no wait covers is the program's.
A transaction without a tag costs one look at the clock for each attempt. It is reported only if it is slow, too old or out of time, so a healthy client without tags sends nothing.

A node keeps the last minute beside the totals. With totals alone, the two seconds of `top` would miss an attempt of 5.5 s more often than not.

| not taken | why |
|---|---|
| A tag on every read | Bytes and a lookup on the hottest path, and still no word of the program's own time |
| The timings in each commit | The slowest transactions never commit |
| Timing every transaction | A box and two looks at the clock for each read, for programs that have asked for nothing |
| Timing all of a client's once one was slow | That would add work just when the cluster is overloaded |
| Reports from the nodes' own clients | Nobody can change those transactions |

Only `Database::open`, `connect_with` and the C library turn reports on, so the simulator does not send them.

## Costs

From Python, 300,000 empty transactions took 1.96, 2.10 and 2.05 µs of CPU each without a tag, and 2.19, 2.21 and 2.14 with one.
With five reads and a write, the difference was lost in a busy machine's noise, at 230 to 390 µs either way.
