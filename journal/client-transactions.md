# A transaction does its bookkeeping at the call

**As it stands:** every operation does its bookkeeping at the call, and returns a future for the rest. Writes are appended to the buffer that the commit sends, and are put in a
persistent map only once a read needs that. Reads still in flight at the commit count as conflicts. `run` never repeats an attempt whose outcome is unknown. Repeated reads come from [a cache](read-cache.md).

## The problem

The Rust client has two kinds of caller. Programs written for FoundationDB reach it through the C API,
and write `f = get(k); set(k, v); f.wait()` all the time: the read must not see the write, though nothing
has waited for it yet. Rust programs hold futures that run only when polled, and may drop them or never
poll them again. Both want reads that see the transaction's own writes, with no wider conflicts than needed.

The choices below were made by reasoning, and only the winners were built (9c60807).

## What a read sees

An `async fn get` would look at the writes when first polled, which is too late. So every operation is a
plain function that does its bookkeeping under the transaction's lock and returns a boxed future. That
costs one allocation a read, of 1.8 KB for a get and 2.5 KB for a range. Allocation and copying are about
a tenth of the benchmark client's profile; we left that, as the client is far inside its CPU target
(see [client-routing.md](client-routing.md)). The C API was not, so the futures were
[shrunk later](c-api-threads.md#the-naps-are-gone-and-futures-are-small).

A range read needs the writes *as they were at the call*, for as long as it runs. Options:

1. Copy an ordinary map on write. A layer that keeps one scan open while it writes and reads would copy
   the whole map at each step.
2. Number the writes, and keep each key's history. Range clears make that intricate.
3. A persistent map (`rpds`), whose clone is a pointer copy. Chosen.

A persistent map is slow to write, but most transactions never read what they wrote. So writes are only
appended to the buffer that the commit will send. A read scans the last few (64 at most), and the map is
built only if one of them touches it.

The price: writes are not merged. FoundationDB sends a key that was set a hundred times once. We send it
a hundred times, unless that would break the size limit ([read-cache](read-cache.md)).

One thing was wrong in the first version, found by rereading it: a scan with a limit of one merged *all*
the transaction's writes up to the next stored row, which is quadratic for a loop of inserts and short
scans. A fetch now ends where the transaction's own rows would fill the page (5451125).

## Reads in flight at the commit

FoundationDB's commit waits for them, to learn their conflict ranges. In Rust that deadlocks if the caller
holds such a future and does not poll it. So a get counts from its call, and an unfinished range read
counts for everything that it might come to depend on. That is safe, and wider only for a caller who
commits without waiting.

## The retry loop

The body is `FnMut(Transaction) -> impl Future`, with a cheap handle passed by value. With
`AsyncFnMut(&Transaction)`, stable Rust has no way to require that the body's future is `Send`. Ours takes
`|tx| async move {..}`, `async |tx| {..}` and `|tx| tx.get("a")` alike.

Writes return nothing, and a bad one fails the commit. A `?` on every `set` would be noise, and the C API
has to defer these errors anyway.

`run` never repeats an attempt whose outcome is unknown. `on_error` does after error 1021, because
FoundationDB's callers expect it. What the cluster said about when to retry stays inside the transaction instead
of in the error, so that it survives the trip through a C error code.

## How we know it is right

`tests/client/read_your_writes.rs` (6c214c7) runs random transactions against a model that walks over every
possible key, and compares results, conflict ranges and the committed data. It passed at the first try, and
then for 200,000 cases. That made us distrust it, so we planted four bugs, and it caught each: a cursor that
stops on its last row instead of after it, atomic operations applied in reverse, no conflict on a key that
was only added to, and no conflict on what a selector skipped.
