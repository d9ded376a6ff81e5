# payloads-pass-budget

**As it stands:** fixed. It stayed open while a proxy or the sequencer ran 3cd6cf4, and [no such node can join any more](../stop-and-restart.md). With commits of megabytes through many proxies at once, a log or the sequencer could pass its memory budget. No answer was wrong. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** By reading, and then in the simulator: with commits of 9.5 MB through sixteen proxies, a log of 256 MiB held 143 MB of payloads. Under a container's limit the logs could have been killed together.

**Cause.** Each proxy bounded what it had in flight, but nothing bounded the sum. The fix of [payloads-overflow-logs](payloads-overflow-logs.md) at first listed this as an exception in [the guide](../../docs/memory.md). That weakened the promise, and was undone.

**Fix.** With several proxies, a payload needs room before any of it is sent ([`payload_room.rs`](../../crates/host/src/payload_room.rs)). The room is half of the log's share on the pipeline's smallest node, and 16 MiB at least. A log's cache gives way to it.
Half is divided among the proxies. The sequencer lends the other half, and no proxy borrows more than a third of that. A larger payload counts as a third, so three of the largest can be in flight.
A payload that has waited for 1.25 s is refused as overloaded. When one that had a loan is settled, its logs are told, since one that missed the batch would keep it.

Loans at first waited for `upgrade finalize`. But nothing of them is stored or passed on, so a proxy now borrows from any sequencer that speaks version 10, and tells the logs that do.

| other way | why not |
|---|---|
| Each log refuses pieces by itself | The four could fill up with different payloads, of which none reaches three |
| Fewer proxies on small nodes | Nodes of 256 MiB could have only two or three, whatever the size of their commits |
| A fixed part for each proxy, and no loans | Each must be able to send one commit of 10 MB |
| One large payload at a time | Built first. It served 54 commits where there had been 188, and one slow proxy would hold up all large commits |

**Tests.** `the_payloads_of_many_proxies_fit_in_a_small_node`: a log now holds 28 MB on nodes of 256 MiB, and 9.5 MB on those of 128. The two stories after it have slow proxies, and a line for room that never ends.
The first test fed one log by hand, so it could not see this fix. No test measures the sequencer's memory: it is bounded by the same count of bytes.
`the_payloads_of_many_proxies_fit_in_a_small_node_before_the_upgrade_is_finalized`, whose nodes all speak only version 9, is expected to fail. `..._once_all_nodes_are_upgraded` is the same on upgraded nodes, and failed before.

**Cost.** Two requests and two fields in protocol 10. A lone proxy takes no room. With several:

- A payload that does not fit its proxy's own part takes one more round trip. That part is 26 MB divided by the proxies on nodes of 2 GiB, and 8 MB so divided on small ones.
- Up to 2 GiB, only three commits of 10 MB are in flight in the whole cluster, however many teams of logs it has. In the simulator, eight proxies at 1 Gbit/s served 154 commits of 5 MB in 8 s, and 188 before.
- If a node of the pipeline has under 200 MiB or so, only one is.
- A payload that needs a loan can wait for other clients' proxies, and slow ones could have it refused. That was a new bug, [large-commits-wait-for-room](large-commits-wait-for-room.md).
- Before `finalize` there are no pieces, so a recalled loan is not given up. Behind three slow proxies, a large commit then waits for the recovery that their payloads [cause](large-commit-narrow-network.md), a second later. Without loans it went ahead.
  While the controller or any node of the pipeline runs 3cd6cf4, the size of the room is not known. One of the largest commits is then in flight at a time, so one slow proxy is enough.

**What it does not cover.** A log that is behind its team can hold payloads for a moment after their room has been lent again. A loan ends after 10 s, or with its connection, even if its payload is still held.

**Second reader.** By reading, no wrong outcome, leak of room, deadlock or panic was found. A payload is refused only before any of it is sent, and `settled_below` does not pass one that waits.
`Settled` may take a payload from a log that is behind, which then skips that batch, as it may anyway. A new controller gives the room as unknown until it has heard the whole pipeline, so for that moment only one of the largest is lent room.
The wait for other proxies is wider than was first written, and became a bug of its own. The time before `finalize` became a known issue, which the guide had listed as an exception. The new tests allow less than the one they replace, but rest on the log's own count.

On real processes, ten clients sent commits of 9.9 MB through six proxies on nine nodes of 256 MiB, on an overbooked machine: 14 runs with the fix and 14 without. In most, a proxy was frozen for 8 s.
No answer was wrong, no recovery came without a fault, and about as many commits were served. **These runs do not show that the fix saves memory:** the largest node peaked at 226 to 271 MiB with it, and at 214 to 260 without.
So a node may still pass its budget by some percent. One likely cause was [logs-keep-what-they-read](logs-keep-what-they-read.md). They also showed [large-commits-outrun-storage](large-commits-outrun-storage.md) and [searches-read-large-commits](searches-read-large-commits.md). Mixed releases were not run.

With logs that had no other role, the fix does show. On 26 nodes of 256 MiB, 32 clients sent such commits through 16 proxies, in two runs each. The logs peaked at 235 to 294 MiB before it, and at 119 to 144 MiB with it.

Nine real nodes with four proxies were upgraded from 3cd6cf4 one by one, under commits of 3 MB. That mixed new proxies with an old sequencer, and a new sequencer with old proxies and logs. Every promise that was checked held. That run does not show that it saves memory.

**Another reader,** of loans before `finalize`. Seven real nodes with four proxies went from 3cd6cf4 to this release and back, one by one, while four clients committed 9 MB at the same moment every 4 s.
Every promise that was checked held, each commit counted once, and the slowest took 1.3 s. By reading, a log of 3cd6cf4 does not mind that a payload which waited is overtaken.
In the simulator, three proxies with slow links sent large commits without pause, and a fourth sent 9.5 MB, which takes 60 ms without loans. At 5 to 30 MB a second and with no recovery, it took 0.13 to 0.55 s.
Where the slow payloads caused a recovery, it ended in doubt after 1.07 s, and the next committed. There were as many recoveries without loans, and one slow proxy made no difference.
So that is [large-commits-wait-for-room](large-commits-wait-for-room.md) again until `finalize`. It was kept as a cost, since logs that are killed together are worse. That was one seed for each case.
