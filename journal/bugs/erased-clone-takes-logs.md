# erased-clone-takes-logs

**As it stands:** fixed. A node that runs on a copy of a running node's folder is kept free of roles and shards. All logs could move to such copies, which `status` said to erase.

**How it showed.** An independent test on real processes started copies of all folders beside their originals, restarted the originals in turn, and erased the copies.

**Cause.** Placement took either of two nodes with one id. While an original restarted, its copy passed for a disk that had moved.

**Fix.** The controller decides which is the copy, and treats it as excluded (`controller/copies.rs`). The copy repeats that to later controllers until it restarts. `status` says to erase copies one at a time.

**Test.** `copies_beside_their_originals_get_no_logs_and_can_all_be_erased`.

**Cost.** A copy whose original never returns [takes its place](copy-outlives-its-original.md) only after `--replace-after`. If both restart at once, and neither the cluster state nor the shard map names either, the first to be heard counts as the original.
