# proxy-deaf-to-large-packets

**As it stands:** fixed. A wrong MTU on one proxy's machine stopped commits, while `status` was healthy.

**Found by** an independent test of the pipeline, on 252a0406: no commit of 4 kB for all 40 s of the fault.

**Cause.** Heartbeats, probes and the logs' answers are small, and passed. The commits never reached the proxy, so no role waited or complained.

**Fix.** About once a second on each link, and always on one that is not known to work, a probe goes behind as much padding as the connection's packets hold, from 1,500 to 9,216 bytes (`health/probes.rs`).
Such a link is then broken like any other. The request for that exists in protocol 11.

**Tests.** `a_proxy_that_gets_no_full_packets_loses_its_role` failed without it. `a_controller_that_gets_no_full_packets_stops_no_commits` passed before too, and guards against harm from the fix. In the finder's script, commits now pause for 1.6 s.

**Cost.** Up to two more packets a second each way on each probed link. A machine with this fault now loses its roles even if all commits are tiny.
