# large-commits-wait-for-room

**As it stands:** fixed. With several proxies, a large commit waited for the room that other clients' slow proxies had, and after 1.25 s was refused as overloaded. Three slow proxies were enough, What is left of it is [a known issue](../../docs/known-issues.md).
and one if a node of the pipeline had under 200 MiB or so. A refused commit had not happened, and clients retried it.

**How it showed.** It came with the fix of [payloads-pass-budget](payloads-pass-budget.md). The author saw the case of small nodes, and a second reader the other, in the simulator.

**Cause.** A payload that does not fit its proxy's own part of the room needs a loan, and kept that for as long as it travelled to the logs. Each proxy may borrow a third of what is lent, and on the smallest nodes one payload takes it all.

**Fix.** A proxy that has waited 100 ms for a loan has the sequencer *recall* the loans. A holder gives its payload up if that has gone at under 10 MB a second for 250 ms, and needs more than that long again.
It tells the logs to drop what they have, waits up to a failure timeout until they have heard, and then ends the loan. Its clients are told that the proxy is unavailable, so they retry, and prefer another.
Only a payload that is still going in pieces is given up. The sequencer has not been asked to order that, so it cannot commit.

A proxy whose own last payload trickled has no loans recalled. It waits its turn, as before. Nor has one whose last payload that waited 100 ms for room then took over 100 ms, at under 10 MB a second.

| other way | why not |
|---|---|
| Every proxy that waits has the loans recalled | Tried. On a network that is narrow everywhere, eight commits of 6 MB did not finish in 40 s |
| The loan ends without waiting for the logs | Tried. A log held 15.7 MB where there is room for 10, since the word travels on the slow link |
| A slow proxy gives up unasked | A slow cluster would serve no large commit, although it has the room |
| The slow proxy loses its role | That takes a test of its link and a recovery, and stops after two machines |

**Tests.** `a_large_commit_does_not_wait_for_the_room_that_three_slow_proxies_have` and `on_the_smallest_nodes_a_large_commit_does_not_wait_for_one_slow_proxy` were expected to fail.
`recalled_loans.rs` has two more, which fail with the first two ways above. One also checks that the commit which was given up never happens.

**Cost.** No message changes its layout, but `BorrowRoom` has two more meanings: a request for no bytes asks for the recall, and each reply after the first is one. A node of 9d21692 ignores both, and so behaves as before.
A commit at a slow proxy can now be refused although it would have been in time.

**What it does not cover.** Payloads that move at full speed still wait in line for each other, and are refused after 1.25 s. That line is by proxy, and not by client, so one client with large commits at many proxies has as many places in it.
A loan is not given up once its payload may be ordered, so a proxy that is slow only towards the sequencer keeps it until then.

**Second reader.** The first form of the fix made a new bug. A proxy counted as slow only after 250 ms of one payload in pieces, so one with payloads of a megabyte or two never did. On links of 100 to 250 Mbit/s, with room for one
large payload, it had every attempt at a commit of 9 MB recalled, for all of 40 s. Without recalls that commit took 2 to 9 s. Now each payload that may have had loans recalled is timed too, and the commit takes 2 to 9 s again.
The two stories `on_a_narrow_network_payloads_...` show it. A payload that commits within 100 ms of getting room still marks no proxy as slow. One that is held up by something else does, until that proxy has sent a quick one.

No wrong answer was found: a payload is given up only before `Order` is sent, and a commit whose chunk is given up goes again whole. Random seeds did not reach a recall in 400 runs, so only the stories test it.
On real processes, three clusters mixed this fix with 9d21692, with a sequencer of either kind, and two proxies on links of 100 Mbit/s. Five clients committed 9.9 MB at a time, and every promise that was checked held.
Those runs do not show that a loan was recalled. The two older stories lost nothing but their expectation of failure.

**Undone.** Each of these is from seeds 1 to 3, with the stories as they now are. With no recalls, the two older stories and `a_slow_proxy_keeps_its_loan_until_it_is_recalled_and_the_logs_then_drop_its_payload` failed on each: no commit within 1 s.
With recalls, but without the timing of lesser payloads, both stories `on_a_narrow_network_payloads_...` failed on each: no commit within 20 s.
**Another reader** ran the stories on six new seeds, and found nothing. Before `upgrade finalize` no loan is given up, at [a small cost](payloads-pass-budget.md).
