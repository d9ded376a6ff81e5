# undialling-proxies-blame-logs

**As it stands:** open. Proxies that cannot dial get sound logs blamed, and the cluster recovers every 2 s.

**Found by** an independent test of clients' records, on 252a0406. It has no test in the suite yet.
