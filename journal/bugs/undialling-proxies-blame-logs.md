# undialling-proxies-blame-logs

**As it stands:** fixed. Proxies that could not dial got sound logs blamed, and the cluster recovered every 2 s. With one such proxy, this was known as undialling-proxy-causes-recovery.

**Found by** an independent test of clients' records, on 252a0406: a commit of 630 kB waited for over 15 s.

**Cause.** Large payloads go on connections of their own, which each generation dials anew. A failed dial counted as the log's failure. Probes use the connections that are open, and so found nothing wrong with the proxy.

**Fix.** If that connection cannot be opened, the pieces go on the node's usual one, two at a time. Relays and readers of the logs did so already, and all three now share `Peer::fallback`.

**Test.** `proxies_that_cannot_dial_commit_large_payloads_with_no_recovery` had ten recoveries without it, and now has none. In the finder's script, the longest commit now takes 2.0 s.

**Cost.** With this fault, a generation's first large commit still waits 2 s for its dial, and small requests can wait behind 128 kB.
