# The work after 252a0406 that did not land

**As it stands:** its fixes of bugs are being brought over one by one. Its features and speed work are kept in [a patch](patches/unlanded-work.patch), with [its journal](patches/unlanded-work-journal.patch). Both apply to 252a0406.

CI refused it for one fresh seed, 1799490161757200, in which a node did not erase a snapshot. Its commits are gone, and only its final tree was kept. Main had [such a bug too](bugs/snapshot-not-erased.md).

| it had | now |
|---|---|
| Rights that start at a version, and a lease on the table of tenants | Brought over. It had a bug of its own: the first `tenant set` after an upgrade took away the past of every existing right. [See there](bugs/new-owner-reads-prefix-past.md) |
| A loss: building an index dropped a newer release's fields | That builder is not on main, but `reindex` made [the same mistake](bugs/reindex-drops-newer-fields.md), which is fixed |
| Unique indexes, expiry, reading one's own saves, jobs, blobs, and tuples in the shell | Brought over. Its builder of indexes was [replaced](record-layer.md) |
| Six wrong answers of the standby | Fixed [by other rules](site-fence.md), since its lease rested on clocks. The two that 252a0406 did not document were [remote-commit-not-at-standby](bugs/remote-commit-not-at-standby.md) and [paired-feed-misses-rollback](bugs/paired-feed-misses-rollback.md) |
| [large-write-blocks-collector](bugs/large-write-blocks-collector.md), two bugs of the shell, and one of the console | Brought over |
| Restored tests of shares and of an engine's memory, and a test of damage that failed by chance | Brought over |
| Restored tests of floods, idle purges, a lap's position and commits of 50 kB | Not yet: they need its changes to pacing and to the collector |
| Fixes for [slow handshakes](bugs/handshakes-feed-recoveries.md) and [lost SYNs](bugs/overload-looks-like-broken-link.md) | Brought over |
| A fix for [clears behind a full window](bugs/clear-behind-unwritten-rows.md) | Brought over |
| A fix for busy logs | See [idle-pause-counts-as-late](bugs/idle-pause-counts-as-late.md) |
| Outside checkers and scenarios for two sites and for tenants | Not yet |
| Four wide seeds that stalled | One had an excluded machine that became a log again. Two had stalls of over a second on every node, like [every-node-starved](bugs/every-node-starved.md). One was not traced. None has been staged on main |
