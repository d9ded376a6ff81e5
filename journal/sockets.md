# What a node asks of its sockets and its container

**As it stands:** under TLS, a connection reads 64 KiB at a time, unless it has been accepted from a client. The kernel keeps at most 512 KiB of a dialled connection's requests unsent.
A node's default budget fits its container, and `status` names a CPU quota that bites, and io_uring that is forbidden.

All five faults were found by reading the code against rustls and the kernel's documents.

## Measuring one connection

`crates/runtime/examples/link.rs` sends blocks of 64 KiB between two processes, each stamped when it is queued. Runs took 2 s, in a network namespace with BBR, and `tc`'s `tbf` made the narrow links.
Builds kept all 32 cores full, so counts are exact and times are rough.

## Reading ahead

rustls asks its socket for 4 kB, and then for the rest of one record.

| the receiver, for each MB | reads, by `strace` | µs of CPU: the median of twelve runs in turn, and their range |
|---|---|---|
| TLS, before | 61 | 622; 458 to 673 |
| TLS, reading ahead | **15** | 607; 448 to 703 |
| no TLS | 15 | 423, once |

**The gain in CPU is within the noise.** The new build won six pairs of twelve. It saves 46 calls a megabyte, and adds a copy. We had also guessed at fewer acknowledgements, and the packets were the same, 25 a megabyte.
It stays for hosts whose system calls are dear, on which we have not measured it.

A buffer for each connection would take 450 MB for a node's 7,000 clients. So a connection borrows its thread's, and keeps it only while unread bytes are in it.
A node may leave a client's bytes unread for long, so it reads none of those ahead.

## Unsent bytes

| a probe's median, ms, in two runs | no limit | `TCP_NOTSENT_LOWAT` of 512 KiB | of 128 KiB |
|---|---|---|---|
| 1 Gbit/s, and the sender writes when there is room | 29, 29 | **5.5, 6.0** | 3.2, 3.3 |
| 100 Mbit/s, the same | 131, 147 | **45, 45** | 23, 24 |
| 1 Gbit/s, and the sender queues 4 MB at once | 18, 19 | 19, 19 | 19, 20 |
| the sender's µs of CPU for each MB, in the first row | 420, 403 | 493, 501 | 550, 558 |

**The limit helps only a sender that looks at its queue.** A connection's frames leave in order, so a seal behind a burst waits just as long in our outbox as in the kernel.
What changes is that `Peer::unsent_bytes` sees the backlog, by which a proxy leaves out a log or a resolver that is behind.

We chose 512 KiB over 128, since an event loop must come back before that much has left. With turns of 10 ms, it still allows 50 MB/s on each connection, beside what the congestion window takes.
Accepted connections have no limit. Their bulk has [a window of its own](bulk-transport.md), and what a client has not read would count against the node's budget.

## Containers

| fault | now | tried on real processes |
|---|---|---|
| A container of under 2 GiB got the default budget of 2 GiB | The default is at most three quarters of the tightest limit above the node. A budget that reaches the limit gets a warning | The warning, with version 1 of control groups |
| A CPU quota was invisible | Nodes report it, and the share of periods in which they used it up | The same |
| Without io_uring, reads silently went to threads | Nodes try it as they start, and report it | With `io_uring_setup` made to fail |
| All threads' CPU excused a late event loop, so busy sockets or engines hid a starved node | Only the loop's own thread counts | No |

Version 2 is tested only on made-up files. The controller does not yet place roles by quotas. We did not fold a quota into a node's count of cores:
nodes with the same cores are taken to share them, and a quota says nothing of that.
