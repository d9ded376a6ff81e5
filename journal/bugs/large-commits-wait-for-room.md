# large-commits-wait-for-room

**As it stands:** fixed. With several proxies, a large commit waited for the room that other clients' slow proxies had, and after 1.25 s was refused as overloaded. Three slow proxies were enough,
and one if a node of the pipeline had under 200 MiB or so. A refused commit had not happened, and clients retried it.

**How it showed.** It came with the fix of [payloads-pass-budget](payloads-pass-budget.md). The author saw the case of small nodes, and a second reader the other, in the simulator.

**Cause.** A payload that does not fit its proxy's own part of the room needs a loan, and kept that for as long as it travelled to the logs. Each proxy may borrow a third of what is lent, and on the smallest nodes one payload takes it all.

**Fix.** A proxy that has waited 100 ms for a loan has the sequencer *recall* the loans. A holder gives its payload up if that has gone at under 10 MB a second for 250 ms, and needs more than that long again.
It tells the logs to drop what they have, waits up to a failure timeout until they have heard, and then ends the loan. Its clients are told that the proxy is unavailable, so they retry, and prefer another.
Only a payload that is still going in pieces is given up. The sequencer has not been asked to order that, so it cannot commit.

A proxy whose own last payload trickled has no loans recalled. It waits its turn, as before.

| other way | why not |
|---|---|
| Every proxy that waits has the loans recalled | Tried. On a network that is narrow everywhere, eight commits of 6 MB did not finish in 40 s |
| The loan ends without waiting for the logs | Tried. A log held 15.7 MB where there is room for 10, since the word travels on the slow link |
| A slow proxy gives up unasked | A slow cluster would serve no large commit, although it has the room |
| The slow proxy loses its role | That takes a test of its link and a recovery, and stops after two machines |

**Tests.** `a_large_commit_does_not_wait_for_the_room_that_three_slow_proxies_have` and `on_the_smallest_nodes_a_large_commit_does_not_wait_for_one_slow_proxy` were expected to fail.
`recalled_loans.rs` has two more, which fail with the first two ways above. One also checks that the commit which was given up never happens. Slow links were not tried on real processes.

**Cost.** No message changes its layout, but `BorrowRoom` has two more meanings: a request for no bytes asks for the recall, and each reply after the first is one. A node of 9d21692 ignores both, and so behaves as before.
A commit at a slow proxy can now be refused although it would have been in time.

**What it does not cover.** Payloads that move at full speed still wait in line for each other, and are refused after 1.25 s. That line is by proxy, and not by client, so one client with large commits at many proxies has as many places in it.
A loan is not given up once its payload may be ordered, so a proxy that is slow only towards the sequencer keeps it until then.
