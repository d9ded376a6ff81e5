# large-commit-slow-proxy

**As it stands:** fixed. If the proxy's own links to all its logs carried a megabyte a second or so, commits of megabytes failed as too old for as long as that lasted, although another machine could have served them. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** In `ledgerline-sim --progress --wide`, on about one seed in three hundred: "did not serve the largest commit within 10s", while status found no fault.

**Cause.** When every log takes a payload too slowly, the proxy gives it up without a complaint ([large-commit-narrow-network](large-commit-narrow-network.md)). It cannot tell whether its own link is narrow, or the whole network,
where each attempt would cost a recovery in vain. Probes are small, and pass. If only its links to two logs trickle, it does complain, but after five seconds, and a second such attempt makes ten.

**Fix.** After it has given a payload up, the proxy has one of its logs send 2 MB to each of the team, and then does so itself (`link_speed.rs`). It reports a narrow link for 15 s if it takes two failure timeouts, and four times as long,
unless it has stalled or been busy with other requests. That is a problem like a slow log's: the roles move if there is a better place, and stay once more than two machines have had it.
`status` shows `NARROW LINK`. It travels as a field of the node's report, since clients of version 9 could not decode another `Problem`.

**Not chosen.** To report it without the comparison, which costs up to three needless recoveries on a network that is narrow everywhere. And to go by the speed of the payload itself: on a link that is narrow both ways, it is too old on arrival.

**Tests.** `a_large_commit_is_served_although_all_links_of_its_proxy_trickle` failed before. There are also `a_proxy_whose_links_trickle_both_ways_is_named_and_replaced` and `no_proxy_blames_its_own_link_while_all_are_as_narrow`.

**Cost.** The requests `TimeSample` and `Padding`, and a field, in protocol version 10. After a payload that was too slow, up to 24 MB of padding, with 3 s between tests.

**What it does not cover.** The first attempt still fails, and so does one after each probation if the role comes back. A link that lets a short burst through at full speed may pass the test, or make another seem narrow.
A proxy whose links to only two logs trickle still blames a log, after five seconds.

**Second reader.** Any client can start the test, with a large commit that is too old already. If clients also filled the proxy's link with reads, it blamed a sound link on 6 seeds of 40, since only commits counted as work.
Now all that callers send the node and get from it counts (`clients_that_read_much_and_commit_too_late_get_no_proxy_replaced` failed before). Traffic of another process on the machine still does not. `TimeSample` now refuses more addresses than a team has.
On real nodes, a proxy that could send 24 Mbit/s of large packets was named and replaced after 6 s, and the commit then passed. Two runs of such clients, at 300 and 400 Mbit/s, caused no recovery even before the change. Lossy links were not tried.
By reading, the new requests are for nodes only, and are not sent before the cluster version is 10.

**Second reader** of that change, by reading only. Nothing was found. Counting more bytes can only make a proxy slower to blame its link.
