# The resolver's history

**As it stands:** the history is a directory of buckets in key order, with the writes of each in version order. A transaction's writes travel and are kept as one *group* under their
common prefix. A write is an append, and a read goes through four-byte digests of what is newer than its version (`resolver/{history,writes}.rs`, `protocol/src/share.rs`).
One core decodes and checks 670,000 saves a second in a benchmark, and [a fifth of that on busy VMs](scale.md#a-fifth-attempt). A cluster of under 400 nodes starts with one resolver, in the sequencer's process, and load adds more. The comparisons of one batch are [bounded](hostile-clients.md).

## The problem

At Quillbox's peak, 250,000 saves a second of 13 writes each, five seconds of history is 16 million
keys, or about a gigabyte. One core has 4 µs for a save. That is a few dozen cache misses, and an
ordered map of that size spends as many on two or three keys.

Two facts about the job suggest a way out. Writes outnumber reads three to one, and most writes are
never looked at again, because nearly every read version is a few milliseconds old.

## Options

All three were built (commit `c466763`), and give the same number of conflicts on every mix.

- **Interval map.** One B-tree of keys and one of span boundaries, swept a little after each batch.
  It is the shape of FoundationDB's skip list, without its prefetching or its sorting of each batch,
  so it says little about FoundationDB's own speed.
- **Sorted runs.** A pair of small B-trees for each 65,536 keys' worth of time. The newest stays in
  the cache, old ones are dropped whole, and a read skips all that are older than its read version.
- **Buckets.** Key order only in a directory of some tens of thousands of buckets; version order
  inside each. A write is an append, and a read looks at what its bucket has had since its read
  version. Buckets split and join with the load.

Not built: a hash table for single keys, because a save reads its old note as a span and so the keys
need an order anyway; and hash chains by key prefix, because one old, wide span read would walk the
whole history.

## Numbers

`cargo bench -p ledgerline-server --bench resolver`: transactions checked a second on one core, with
five seconds of history at 250,000 a second. One read version in a hundred is up to 4 s old. One run
each, on a shared Xeon VM with a load average of 10; runs differ by up to a quarter.

| mix | buckets | sorted runs | interval map |
|---|---|---|---|
| saves: 4 reads, 13 writes, under one user's prefix | **353,000** | 82,000 | 51,000 |
| spans: 4 span reads, 4 span writes | **423,000** | 109,000 | 32,000 |
| scattered: a save's keys, each under another user | **206,000** | 84,000 | 24,000 |
| queues: moving tails beside hot keys | **2,780,000** | 1,400,000 | 183,000 |

A batch of 125 saves takes 0.3 ms at the median and 5.5 ms at worst.

How buckets got there, on saves and on scattered keys:

| step | saves | scattered | slowest batch of saves |
|---|---|---|---|
| first version (`fbbe40b`), system allocator | 199,000 | 68,000 | 1.5 ms |
| with mimalloc, as in the shipped binary | 278,000 | 132,000 | 5.7 ms |
| the first 32 bytes of each bound kept inline in the directory | 333,000 | 188,000 | 7.1 ms |

The first version missed the target, and a profile put most of its time in `memcmp`: each step of the
directory search followed a pointer. The longer pauses came with the allocator, not with the
structure: all three options show them, and the profile shows the kernel clearing fresh pages.

## Choice

Buckets. They are four times as fast as the next on saves, no operation touches more than one
bucket's writes at a time, and there is no unsafe code.

What it costs: the time of a read grows with its age, up to one bucket (about 800 writes) for each
bucket that it touches. Keys that share more than 32 bytes get the speed of the second row above.

## Why three resolvers filled at 173,000 saves a second

The benchmark said 353,000 for one, and three on 120 machines were three quarters full at half that. The benchmark had left out three things.

- **Decoding.** Each transaction was four allocations, and its versionstamped key made the resolver copy all its writes again.
- **Turns.** With any line standing, every *write* was looked up in a B-tree of lines: 13 searches a save. That run had 33,000 conflicts a second.
- **The age of reads.** Its read versions were 2 to 12 ms old. On those machines they were 50 ms old when all was well, and hundreds under a backlog. We found this last, and the hard way.

**Groups** (430c634) cured the first two. The proxy takes the common prefix out of a transaction's writes, which halves the bytes that pass through the sequencer, and leaves room for the versionstamp.
The resolver finds one bucket, appends one entry, and looks for a line once. Where a prefix spans buckets, or there is none, the writes are filed one by one as before.

With that we put one resolver in the sequencer's process on 120 machines. It halved the p99 at 100,000 a second. **At 170,000 the cluster collapsed, and stayed down while the load lasted:**

1. Reads grew older, and each went through more of its bucket, at a cache miss for every write. A profile had 60% of the thread in that scan.
2. The resolver fell 250 ms behind, the sequencer complained of it, and a recovery moved both to another machine.
3. A new history has few buckets, and *all* their writes are newer than the waiting reads. So the new resolver was slower still. There were 186 recoveries in two minutes.

**Digests** (5235eb5) made the scan cheap. Each bucket has an index of its writes' versions, with the least and greatest value of the four bytes after those that all its keys share.
That keeps order, so it serves keys, spans and groups alike. The sequencer also no longer complains of a resolver in its own process. We considered smaller buckets, but splitting one moves half the directory, and a
hash table of prefixes, but spans could not use it.

| checked a second, on one core | before, without decoding | groups and digests, with decoding | in the first second of a history |
|---|---|---|---|
| saves | 267,000 | **667,000** | 510,000 |
| saves with read versions 200 to 800 ms old | not measured | 431,000 | 291,000 |
| spans | 295,000 | 237,000 | 253,000 |
| scattered | 125,000 | 96,000 | 121,000 |
| queues | 2,150,000 | 1,456,000 | 1,576,000 |

One run each, side by side, on a machine whose other cores were full. **Transactions with no useful prefix have not gained**, and pay for the index. They need more resolvers, which load brings.

A lone resolver has no range to cut, so the recoveries for that are gone with the others. Where there are several, their ranges are cut anew only when one's node is overworked (fdb06bd).
We did not put the check on a thread of its own: turns look into the history from the event loop, and would have had to wait for a lock or be moved too.
