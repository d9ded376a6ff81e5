# What a port lets in, and what TLS costs

**As it stands:** TLS is mutual, by rustls, and a certificate says only `node`, `operator` or `client`. There is no revocation. Certificate files are replaced without a restart, and refused if others can read them.
Unfinished handshakes and half-sent frames are bounded, and at the bound one caller is hung up on (`rpc/src/intake.rs`).

## Certificates name a kind, not a host

Nodes, operators and clients need different rights, and machines come and go. We could have put
each host's name in its certificate, which stops one node from posing as another. But a node is
trusted with the whole protocol anyway, so that would buy little, and cost a new certificate for each
machine. A certificate therefore says only `node`, `operator` or `client`, and one PEM file is all
that a process needs. There is no revocation: the cure for a leak is a new authority, changed under
a running cluster. Only this design was built.

Two small additions each cost a round trip when a connection opens, and nothing after:

- Both ends begin with eight bytes that say "plain" or "TLS". Otherwise a client without a
  certificate reads a TLS alert as a torn frame, and retries for ever with no word of why.
- In TLS 1.3 a caller's handshake ends before its certificate is judged, so a refusal would look
  like a lost reply. The node sends one byte of welcome, and the caller waits for it.

We use rustls with `ring`, which builds with a C compiler alone. It has no post-quantum key exchange.

## The cost of TLS

Quillbox at 4,000 saves a second, 100 MB, five nodes on loopback, 12-second steps, four alternating
pairs of runs at d1eef93. The machine was busy with other work (load average about 30 on 32 cores).

| | plain | TLS |
|---|---|---|
| saves per server CPU-second | 1,574; 1,862; 1,480; 1,397 (mean 1,578) | 1,594; 1,812; 1,325; 1,429 (mean 1,540) |
| client CPU a save, ms | 0.222; 0.189; 0.255; 0.247 (mean 0.228) | 0.221; 0.201; 0.266; 0.247 (mean 0.234) |
| save p50, ms | 4.9; 11.0; 4.7; 3.3 | 6.4; 13.3; 3.3; 4.6 |

The means differ by 2.4% on both sides, far less than the runs do, so this shows only that the cost
is small, and says nothing of latency. A profile of one more run is a better guide: 3.2% of the
servers' samples and 2.2% of the client's were in rustls and ring, three fifths or more of that in
AES-GCM itself. It leaves out the extra copies, which show as `memmove`. **So about 3 to 4% of
server CPU.** The processor has VAES; expect more on one without.

## Strangers and half-sent frames

A connection that has not finished its handshake gets five seconds and a place among the last 2,048.
A plain limit on pending handshakes would let idle sockets keep everybody else out, so newcomers push
the oldest out instead.

Each connection's buffer was bounded by the largest frame, 64 MB, but their sum was not: thirty
callers could hold 2 GB. We saw this by reading, and fixed it before running the test. Two cures:

1. Stop reading when a shared budget is full. A caller that never finishes then blocks the
   pipeline's own batches, and each patch for that brought another timer. Dropped on paper.
2. Hang up on one caller: dawdlers first, then the largest frame, then the newest. Batches are
   small, so they pass, and of many huge commits some always finish. Built, in `rpc/src/intake.rs`.

Replies that a caller does not read count against the same bound, from 256 KB for a connection.

What a caller *with a valid certificate* can cost, and floods of handshakes, are in [hostile-clients.md](hostile-clients.md).

## Fuzzing

libFuzzer, with overflow checks and a bound on allocation, for 620 seconds a target at fc4835c. Every
target also tries its input under valid checksums, or it would never get past them. Nothing was found.

| target | covers | runs |
|---|---|---|
| callee | frames, the greeting, streams and credits, into a node | 14 million |
| caller | the same, into a client | 14 million |
| messages | every request and reply | 47 million |
| commit | a commit, its checks, versionstamps and atomic operations | 197 million |
| log | log segments | 91 million |
| files | identity, register, storage's manifest and size sample, shard map, cluster file | 21 million |

RocksDB's files, TLS records and the layers' rows are not covered.

## Replacing certificates, and the modes of their files

A handshake first reads the process's certificate file again, off the event loop and at most once a second. A signal would have done for nodes,
but a library cannot take its application's signals, and clients' certificates run out too. A watcher on the file misses the swapped links by which
container platforms update secrets. A new file is used only if it is of the same kind, and valid now under the authorities that it lists.

A key that others can read is refused, as ssh does. The group may read it, as in PostgreSQL, since Kubernetes hands secrets over that way.

## Advisories

The 348 outside packages of `Cargo.lock` at 3cd6cf4 were compared with RustSec's advisory database, by a script and not by `cargo audit`. None was affected by any of its 714 advisories.
**The only copy to be had was of 24 February 2025** (2e25d96), which is older than many of those packages, so later advisories are **not checked**. Nor is the C++ of RocksDB.
Run `cargo deny check advisories` where there is a network.

## Tests that go by the clock

A test of real processes whose verdict is a rate, or that no recovery happened, starts its cluster with `Fixture::start_alone`. It then runs while no other test of its binary has a cluster,
and `scripts/test` runs that binary after the fault harness. Its users ask for a fixed 1,000 commits a second, and fall below half only if the average commit takes 200 ms.
On 32 cores at a load average of 50, they kept 99% beside each attack.
