# What a get and a scan cost a server

**As it stands:** all three changes below are kept: the cache's pages are found by the heads of their keys, a forward scan with nothing to merge copies a page's rows in one piece, and a page's tables are fetched at once.
They gained about a tenth, which is less than the noise.

`bench mix`, through the C API, on a shared VM with data on tmpfs. Figures are transactions for each server CPU-second:
a scan of 100 rows, or ten gets. FoundationDB's were 25,500 and 7,900, on another day, and the target is twice those.

## Where it went

We had suspected the messages: that a scan made several requests, or that reads did not share their writes. Neither was so.
Under `WANT_ALL` a scan within a shard is one request. At a52771f RocksDB took half of both, and `rpc`, encoding and tasks under a tenth.

With the cache of pages in front of RocksDB, finding the page took 38% of a get and 19% of a scan: a `BTreeMap` waits for one
cache line after another. Copying rows one by one, through two dynamic calls each, took a further third of a scan.

## Three changes

The first two are 16f67fe, and the third is cd8fa6c.

- **The index** has a short list of first keys, over groups that are searched by their heads.
- **A forward scan that has nothing to merge** copies a page's rows in one piece.
- **A page's tables are fetched at once**, before the search needs them in turn.

| | before | the first two | all three |
|---|---|---|---|
| scans: twelve nodes, 1,000 clients, two steps | 47,400 / 46,000 | 48,400 / 51,200 | 36,400 / 64,100 |
| gets, likewise | 25,100 / 31,500 | 28,700 / 23,000 | 23,600 / 26,500 |
| scans: twelve nodes, on busy cores, soon after the load | 34,100 | 38,600 | |
| gets, likewise | 22,100 | 25,000 | |
| scans: three small clusters at once, 16,000 a second each, three steps | 24,300 / 24,000 / 42,600 | 23,200 / 22,000 / 44,300 | 18,300 / 31,600 / 48,000 |
| gets, likewise, at 7,000 | 17,300 / 17,600 / 12,500 | 17,200 / 17,900 / 11,600 | 18,600 / 19,600 / 9,700 |

I had expected a third. **The gain is about a tenth, and the noise is larger than that**: steps of 3 s, soon after a load,
also pay for digesting it. In profiles, copying did fall from about 31% of a scan to 15%, but comparing keys stayed near 10%.
What is left is cache misses on the page itself, and a fifth to a third in the kernel, which depends on how many replies share a write.
