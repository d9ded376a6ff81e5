# The console, and the port that it shares

**As it stands:** the console is a client. It asks nodes for their status and metrics over the ordinary protocol, only while somebody
looks, and serves plain files with uPlot for the plots. Nodes serve it with keys hidden. `ledgerline console` serves the same page,
with keys, on the operator's own loopback.

## The problem

`status` tells a moment, in text. Seeing a failover or a hot key took Prometheus and Grafana, which nobody has in the first hour.
The console is needed most when the cluster is broken, and it must not become a way to read keys or to slow commits.

## Who may see keys

| option | |
|---|---|
| Client certificates in the browser | The port would need TLS, which breaks plain health checks, and browsers make importing a certificate painful |
| A password or a token for each node | One more secret to hand out, and it and the keys would cross the network in clear |
| **The operator's command serves the page** | No new secret, and keys travel only inside the cluster's TLS. It also outlives any one node |

Loopback is shared with other users and with every page in the browser, so the link carries a random token. It is in the fragment,
which no server or proxy logs. For other viewers they are erased before the page's JSON is made. They enter its elements only as text. A content policy
that allows nothing inline is the second fence.

## Where the numbers come from

| option | |
|---|---|
| Keep time series in the database, as CockroachDB does | The plots would stop just when the database does, and every cluster would pay for the writes |
| Put histograms in every heartbeat | Over a kilobyte more a node, all the time, through the controller, which may be missing |
| **Ask each node, while somebody looks** | Free when unused, and needs no quorum. The cost: no history from before the first look. That is Prometheus's job |

Without a controller a node's status lists only itself, so the sampler then asks every node that it has heard of.

**Hot ranges.** Shards are the obvious unit, but their bounds mean nothing to an application, and only the distributor has their
traffic. Storage already samples its traffic by key, so it reports the longest prefixes that have a twelfth of it. Those are
a table, a user or one row. The first screenshot showed five rows of the same `\x02quillbox\x00\x1c\xae…`, cut off before they differed.
Keys are now unpacked as tuples where they are such, and cut at the front.

## Idle sockets blocked `/health`

The port took 64 connections, and then waited for one to end. So 64 idle sockets made a health check wait five seconds, and a supervisor
would kill a healthy node. A shorter timeout or a higher limit only changes the number. Now the oldest connection is closed to make
room: a check fails only if 128 others arrive while it is being answered.

## Two mistakes

- prometheus-client's usual encoder writes OpenMetrics, whose counters `promtool check metrics` takes to have no help text.
  The test caught it, and we use the library's encoder for the classic format.
- The page's test uses Chromium's `--dump-dom`, so that it needs no driver. It first waited in vain for `<h2>Healthy`, because adding
  no classes to an element still gives it `class=""`.
