# The journal

[The status](status.md) says what is open. There is one file for each design decision. It opens with the decision as it stands. Then come the problem, what was tried, what it measured, and why we chose as we did.
Figures belong to the commit and the machine named beside them.

| about | entries |
|---|---|
| committing | [order-team](order-team.md), [check-first](check-first.md), [commit-pipeline](commit-pipeline.md), [one-node-orders](one-node-orders.md), [batching](batching.md), [front-threads](front-threads.md), [cache-misses](cache-misses.md), [client-confirms](client-confirms.md), [commit-ids](commit-ids.md), [resolver-history](resolver-history.md), [pipeline-speed](pipeline-speed.md), [log-disk](log-disk.md), [log-folder](log-folder.md), [event-loop-stalls](event-loop-stalls.md), [stalls](stalls.md) |
| recovering | [generations](generations.md), [foundings](foundings.md), [failure-detection](failure-detection.md), [judging-service](judging-service.md), [silence-and-load](silence-and-load.md), [loss-under-load](loss-under-load.md), [failover](failover.md), [starvation](starvation.md), [signs-of-life](signs-of-life.md), [addressees](addressees.md) |
| storing | [storage-window](storage-window.md), [storage-layout](storage-layout.md), [cold-reads](cold-reads.md), [value-reads](value-reads.md), [storage-engine](storage-engine.md), [resident-index](resident-index.md), [engine-conformance](engine-conformance.md), [native-engine](native-engine.md), [terabyte](terabyte.md), [engine-disk-load](engine-disk-load.md), [other-shapes](other-shapes.md), [store-identity](store-identity.md), [runs](runs.md), [storage-cache](storage-cache.md), [storage-cost](storage-cost.md), [storage-loop](storage-loop.md), [beyond-memory](beyond-memory.md), [disk-queue](disk-queue.md), [disk-waves](disk-waves.md), [stalls-beyond-memory](stalls-beyond-memory.md), [scan-cost](scan-cost.md), [storage-damage](storage-damage.md), [erasing](erasing.md), [disk-formats](disk-formats.md), [trimming-and-memory](trimming-and-memory.md), [shards-without-a-copy](shards-without-a-copy.md) |
| shards | [shard-placement](shard-placement.md), [balancing-by-need](balancing-by-need.md), [shard-moves](shard-moves.md), [bulk-loads](bulk-loads.md) |
| under strain | [hot-ranges](hot-ranges.md), [contention](contention.md), [bounded-add](bounded-add.md), [one-admission-rule](one-admission-rule.md), [admission](admission.md), [fair-admission](fair-admission.md), [tenants](tenants.md), [overload](overload.md), [drain-rate](drain-rate.md), [large-commits](large-commits.md), [bulk-transport](bulk-transport.md), [scale](scale.md), [capacity-runs](capacity-runs.md), [shape-by-load](shape-by-load.md), [roles-in-place](roles-in-place.md), [peak](peak.md), [stream-interval](stream-interval.md) |
| clients | [client-transactions](client-transactions.md), [client-routing](client-routing.md), [read-versions](read-versions.md), [early-reads](early-reads.md), [round-trips](round-trips.md), [c-api-threads](c-api-threads.md), [client-cpu](client-cpu.md), [client-handover](client-handover.md), [client-batches](client-batches.md), [many-clients](many-clients.md), [departures](departures.md), [fewer-messages](fewer-messages.md), [stretched-rounds](stretched-rounds.md), [c-api-conformance](c-api-conformance.md), [outside-programs](outside-programs.md), [read-cache](read-cache.md), [record-layer](record-layer.md), [packages](packages.md), [slow-transactions](slow-transactions.md) |
| operating | [security](security.md), [hostile-clients](hostile-clients.md), [zones](zones.md), [operating](operating.md), [upgrades](upgrades.md), [stop-and-restart](stop-and-restart.md), [footprint](footprint.md), [sockets](sockets.md), [console](console.md) |
| reading the logs | [log-cursor](log-cursor.md), [backup](backup.md), [backup-at-scale](backup-at-scale.md), [ingestion](ingestion.md), [backup-review](backup-review.md) |
| reading one moment | [snapshots](snapshots.md) |
| a second site | [standby](standby.md), [site-fence](site-fence.md) |
| knowing that it works | [unlanded-work](unlanded-work.md), [simulator](simulator.md), [old-mutants](old-mutants.md), [model-check](model-check.md), [check-first-review](check-first-review.md), [earlier-fault-test-changes](earlier-fault-test-changes.md), [order-team-review](order-team-review.md), [detector-review](detector-review.md), [independent-check](independent-check.md), [promise-checks](promise-checks.md), [redesign-checked](redesign-checked.md), [four-rules-review](four-rules-review.md), [bounded-add-review](bounded-add-review.md), [bugs](bugs.md), [each bug since 3cd6cf4](bugs/README.md), [leads](leads.md), [source-tree](source-tree.md), [ci-time](ci-time.md) |
| measuring | [where-the-time-goes](where-the-time-goes.md), [pipeline-experiments](pipeline-experiments/README.md), [beside-the-last-release](beside-the-last-release.md), [earlier-results](earlier-results.md), [status-at-252a0406](status-at-252a0406.md), [status-at-eca5f8b1](status-at-eca5f8b1.md), [quillbox-benchmark](quillbox-benchmark.md), [test-bed](test-bed.md), [cost-model](cost-model.md), [baseline](baseline.md), [loopback](loopback.md), [beside-foundationdb](beside-foundationdb.md), [four-rules-cost](four-rules-cost.md), [first-speed-work](first-speed-work.md), [second-speed-work](second-speed-work.md) |

## Old names

The histories keep the words of their day. The code now says:

| then | now | then | now |
|---|---|---|---|
| record | cluster state | patience | failure timeout |
| mark | batch id | attendance | heartbeats |
| freight, parcel | chunked commit, chunk | trial | probe |
| sieve | mutation filter | aside | quarantine |
| valve | rate limiter | stand-in | fallback server |
| drag | queueing delay | shredder | deleter |
| vigil | busy polling | famine | CPU throttling |
| holding | a log's replica | testimony | seal reply |
| orders | directives | tenure | the distributor's lock |
