# Beside FoundationDB, under real conditions

**As it stands:** at three tenths of the usual scale, we do **3.4 times FoundationDB's saves at saturation, and 3.1 times as many for each CPU-second, in about a third of its memory.**
Its p99 was over 25 ms at the lowest rate that we tried. This is one run of each, in steps of 20 s. [The raw output](earlier-results/beside-foundationdb.txt) has both.

## The test bed

Our disk could not hold both stores at full size. So each had three storage servers with 2.1 GB of data, which is what each of ten has at full size, and **five cores** of an Intel VM for all its processes.
Both were 1 ms apart through the same forwarders, kept three synced copies, and were driven by the same load generator through their own `libfdb_c.so`, with four threads. Builds ran on other cores, and shared the disk.

| | FoundationDB 7.3.79 | Ledgerline |
|---|---|---|
| 600 saves a second: save p50, p99 in ms | 15.1, 29.5 | 8.6, **332** (see below) |
| 1,200 | 19.4, 34.6 | |
| 1,800 | 29.1, 114 | 8.6, 14.8 |
| 3,600, which is 12,000 at full scale | | 9.5, 26.1 |
| saves a second with 900 clients | 2,614 | 8,772 |
| for each server CPU-second there | 631 | 1,958 |
| memory | 3.3 GiB resident, and no limit | a limit of 1.2 GiB, the kernel's cache included |
| data over memory | 1.8 | 5.0 |

- **Ours is flattered** by fresh data: its collector had hardly begun. And three tenths of the load leave the disk idle. At full scale, on another machine, we do 1,300 to 1,450 for each CPU-second.
- Another benchmark of ours was writing 12 GB to the same disk at about the time of our first step, which is probably its p99. We did not repeat it.
- FoundationDB's data was audited afterwards. For ours, only the answers were checked. Our build was from shortly before 46173b45.
- FoundationDB's storage servers had grown to 0.9 GiB each by the end, with 160 MiB of cache. It had been restarted after its load.
- An earlier run of FoundationDB was thrown away: its processes had been confined to the cores of the builds.

## Settings

`configure new triple ssd-redwood-1 logs=3 commit_proxies=1 grv_proxies=1 resolvers=1`, with processes of class `log` (3), `stateless` (1), `commit_proxy` (1) and `storage` (3), each in its own zone.
All had `--cache-memory 160MiB`, the knobs of [our earlier comparison](loopback.md#foundationdbs-configuration), `tlog_spill_threshold=60000000`, `redwood_remap_cleanup_window_bytes=1600000000` and
`min_available_space_ratio=0.01`. We tuned nothing further. Each listened behind `ledgerline forward`, whose address was its public one.

```sh
ledgerline bench quillbox --cluster fdb.cluster --client-lib libfdb_c.so --server-pids PIDS \
    --size 2100MB --threads 4 --resume SEED --keep --rate 600,1200,1800 --clients 900 --warm-up 5 --seconds 20
ledgerline-bench real-conditions --nodes 6 --pipeline-nodes 3 --data 2100MB --memory-limit 1200MiB --memory 256MiB \
    --node-cores 0-4 --forwarder-cores 6-7 --client-cores 8-15 --processes 1 --threads 4 \
    --rate 600,1800,3600 --clients 900 --length 20s --pause 10s --no-audit
```
