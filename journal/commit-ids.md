# Commit ids live in the logs, not in storage

**As it stands:** a batch lists the ids of its commits, and storage never sees them. To resolve a lost answer, a proxy commits a fence that the attempt would conflict with,
and then searches the logs, which keep 30 seconds for that (`proxy/resolve.rs`).

## The problem

A client whose proxy dies does not know whether its commit landed. For the retry loop to be exactly
once, it must be able to find out, and to stop an attempt that is still on its way.

## Options

1. **A key for each commit**, written with its mutations, read back after a fence, and cleared later.
   This was the starting design, and is what FoundationDB's optional idempotency ids do. By arithmetic,
   not measurement: a save has about 13 mutations, so this adds 8% more engine writes and the clears
   after them, for something that is read once in millions of commits. The keys would also need to be
   spread over shards, or a single team would take a write for every commit in the cluster.
2. **Ids in the batch.** A batch lists the ids of its winners: 18 bytes each, beside 3 KB. A commit can
   only land between its read version and the fence, so resolving is a search of those batches, which
   the logs nearly always still have in memory. Storage never sees an id.

We built only the second: it does strictly less on the commit path.

The fence is cheaper than planned too. The plan had each commit read *and write* its own id. An attempt
is never sent twice, so the read is enough: the fence does the writing. A commit costs the resolver one
more lookup and no insert.

## The price

- Logs keep 30 seconds of history even when storage needs less. A client that is cut off for longer
  than that with a commit in flight gets "unknown".
- "Not found" means "not committed" only if the search had no gap. Each log says how far down it got,
  and the proxy takes the worst over the teams and generations involved.
- An attempt whose read version was set in the future cannot be fenced, and gets "unknown".
