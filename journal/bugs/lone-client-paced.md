# lone-client-paced

**As it stands:** fixed by [the one admission rule](../one-admission-rule.md), which paces no client for another's few requests. The rest is of the rules before it.

**How it showed.** With `ledgerline-bench quillbox --tls --rate 15000`, a save's p99 was 0.7 to 2.2 s in five short steps of nine. Syncs were as fast as ever.
`--timeline` showed about 1,000 saves a second missing for two seconds in every ten.

**Cause.** All of the benchmark's processes are one client, which does nearly all of the proxy's work. It is a heavy hitter whenever anybody else has any work on the account.
Its commits of over 12 kB, a sixth of the saves, then get only spare capacity, and a front that is busy has none.
A trace of the proxy showed one read version from one node every ten seconds, and paced commits until its 256 bytes had been halved away.

That is the period at which a watch is renewed, which took a read version of normal priority, whatever its transaction's was. Roles drop their watches after eight seconds.
But since 0968214e two roles of the distributor's node watch the restores' key, so by reading, the request that they share never ends.
Without TLS, the benchmark's nodes and clients are one client, since they share a host. On separate hosts they would not be.

**Fix.** A system transaction's watch is renewed at system priority, which is not charged. And a client is not heavy for the sake of requests with a node's certificate, since change feeds and backups make those too.

**Its price.** Relayed requests look like a node's own. They still go ahead of a flood, but if nobody else is about, the flood is not paced for them.

**Wrong guesses.** The fair queue and the penalties of turns, which were new. We also thought that only TLS makes the processes one client.

**Tests.** `a_lone_client_is_not_heavy_beside_the_nodes_own_requests`, and the story `a_lone_client_is_not_paced_for_the_renewal_of_a_system_watch`.

**A monitor** that read one key a second from another host had the same effect as the watch. So a heavy hitter is not paced while the others have at most 1 kB on the account, and the mean request costs at most 16 kB.
A save costs 12.1 kB on average. The first condition alone would leave a rare client with no shelter from a flood of bulky commits. With the second, a flood gains little over commits of 12 kB, which were never paced.
`beside_a_monitor_a_client_is_paced_only_if_its_commits_are_dear_on_average` failed before. This rule has not been run on real processes.

**What is left.** Ten commits a second from another host still get a busy application paced. That is the rule in [the guide](../../docs/operations.md), but it costs the application far more than it gives the other.
