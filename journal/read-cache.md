# Reading a key twice, and writing it twice

**As it stands:** an attempt keeps the first 4 MiB that it fetches, and answers repeated reads from there. It copies them into one buffer, except [the large values of gets](client-handover.md), which it shares.
Its writes stay an unmerged log, which is compacted only if it is over the size limit.

## The problem

Programs written for FoundationDB lean on two things that its client does and ours did not. They read a key again instead of keeping
its value, which here cost a round trip and could fail as too old. And they overwrite one key in a loop, which here added up to the 10 MB limit.
Most transactions do neither, so neither cure may cost them anything.

## The read cache

| option | |
|---|---|
| Keep the replies | No copy, but a `Bytes` is allocated or promoted for each row, and a small row can keep a large buffer alive, so there is no bound |
| A map of keys, and another of ranges | Two structures, and an allocation for each row |
| **One buffer, and a sorted list of the ranges that are wholly known** | Three allocations an attempt. A get is a range of one key |

Ranges are not merged or split. It is enough that none covers another: the list is then sorted by both ends, and one binary search
finds the range that reaches furthest in either direction. A full cache takes nothing more. Evicting would make a long scan copy
all that it reads, and push out the first reads, which are a layer's metadata and the likeliest to be repeated.

**What it costs.** Two Quillbox clients ran side by side on one cluster, through the C library, at 2,500 saves a second each: one with
the cache, and one with it compiled out. The machine was busy. Client CPU a save, in milliseconds:

| with | 0.460 | 0.468 | 0.511 | 0.604 |
|---|---|---|---|---|
| without | 0.457 | 0.466 | 0.487 | 0.577 |

So it is not quite free: between 0.4% and 5% of the client's time, and more in all four pairs. Servers get no more requests than before.

## Overwrites

Merging every write as it comes means an ordered map for every transaction, which [we had avoided](client-transactions.md).
Instead one pass from the last write to the first drops what a later set or clear covers. It runs at a commit that is over its limit, and
whenever an open transaction passes twice the largest commit. With the threshold at the limit itself, a transaction of 9.9 MB
would compact after every further 100 kB.

Atomic operations are not folded together, so a million additions to one key still count a million times.
