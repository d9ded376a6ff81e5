# Restarts, metrics and a local cluster

**As it stands:** nodes are restarted in turn, each once the cluster is ready again, and certificates [need no restart](security.md). Metrics are plain cells on the node's thread, which a scrape copies.
`prometheus-client` now writes them out, and [the console](console.md) shows them. [docs/operations.md](../docs/operations.md) is the guide.

## Restarting in turn

`ledgerline-bench rolling --nodes 5 --rate 3000 --data 100MB` stops
each node with SIGTERM, starts it again, and waits as the guide says to, under Quillbox with TLS.
One run, just before d1eef93, on a busy machine:

| the node's roles, beside coordinator and storage | stopped in | healthy in | longest gap in saves |
|---|---|---|---|
| (undisturbed) | | | 38 ms |
| controller, distributor | 212 ms | 2.3 s | 9 ms |
| controller, distributor, log | 233 ms | 7.6 s | 24 ms |
| log | 233 ms | 9.4 s | 60 ms |
| log | 318 ms | 9.5 s | 77 ms |
| log | 256 ms | 9.4 s | 43 ms |

No transaction failed, and the audit passed. The target was 150 ms. Roles kept moving to nodes that
had had their turn, so this run never stopped the sequencer, proxy or resolver. The wait for health is
long after a log because a restarted log is not counted as a copy until storage has its batches on disk.

## Following the guide

We followed `docs/operations.md` on six network namespaces, each with its own address and host name:
found, grow, shrink, replace, change the authority with restarts in turn, kill every node, and do so
again with one machine that never returns. These were not separate machines, and the nodes ran
without systemd: the unit has only passed `systemd-analyze verify`. It turned up:

- `ledgerline status | head` panicked on the closed pipe.
- A machine that the controller had never heard from did not count against health, and got no advice.
- The guide had to tell people to put the certificates' expiry in their calendars. Now there is an alert.

## Metrics

The usual libraries keep atomics or locks, since any thread may record. A node's roles share one
thread, so ours are plain cells, and a scrape asks that thread for a copy. Queue depths are read only
then, and cost nothing otherwise. The same question makes an honest `/health`, because a stuck event
loop cannot answer it. The price is some forty lines that write Prometheus's format, which `promtool`
checks in the tests. Only this was built, and its overhead was not measured.

## Many nodes on one machine

With 200 nodes on six cores, `ledgerline dev` was ready in 4 s, and an idle node took 0.4% of a core
and 31 MB (about 62f919b). With 1,000 on the same six, which were shared, the cluster was still
without a controller after 70 s. We guessed that nodes seeking a cluster not yet founded were swamping
the seeds, and now start fifty at a time and found after the first wave (4459a23). That was not the
whole story: 1,000 on six cores failed again, and 330 on two committed, then lost the controller and
did not get one back while we watched. Idling alone takes about 70% of the processors in both.
One cause of endless elections was [found later](bugs.md#a-thousand-nodes-elected-controllers-without-end).

## The files in deploy/, when they were first run

| file | how | found |
|---|---|---|
| the systemd unit | Five instances with TLS, under systemd 252 in `systemd-nspawn` on a fresh Debian 12. Restarts, `kill -9`, an upgrade of the package under load, and a purge | `ProtectSystem=strict` made every backup to a folder fail, with "read-only file system". It is now `full` |
| the container file | Built by buildah. Docker's registry was out of reach, so both base images were a fresh Debian 12, with a `cargo` that copied built binaries | It builds. **It has not been started:** podman could not set its limit on open files on that machine |
| the dashboard | Its 22 queries, against Prometheus 2.42 scraping six nodes under load | All gave sensible values. **Grafana itself has not shown it**, since Debian has no package of it |
| the alerts | The same cluster lost a zone, and then its quorum | `LedgerlineNodeDown` and `LedgerlineUnavailable` fired. No other was seen firing |
