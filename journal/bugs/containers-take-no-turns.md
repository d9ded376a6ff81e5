# containers-take-no-turns

**As it stands:** fixed. It was what was left of [collectors-stop-each-other](collectors-stop-each-other.md). No data was lost.

**How it showed.** Stores share a disk that is below its reserve, but see no folder of it in common, as in containers that each mount a subfolder. After a clear, two could begin to empty a file at once,
and each take the room that the other needed to finish. Commits then stayed refused until a little space was freed, or more was cleared. Before there were turns, one run in 234 ended so.

**Cause.** A turn is a lock on the highest folder of the disk that a store can see, and each of these sees another.

**Fix.** [`claim.rs`](../../crates/engine/src/volume/claim.rs). Below the reserve, a store that cannot see the root of its file system first allocates what it has left to move, in a file with no name, and hands that back step by step.
Others see less free space, and begin only what they can finish beside it. A claim grows in 32 parts, and is given up whole if the room goes meanwhile, so claims that are made at once do not fill the disk.
A store that sees the root makes no claim, and works as before.
Without `O_TMPFILE`, the file is created with a name and unlinked at once. Where `fallocate` is missing, or takes no blocks, the claim is written: with noise, which no file system can compress.

**Tests.** `of_two_stores_that_share_only_a_disk_one_frees_a_file` failed before. It has the real turns, limits and claims, but counts the bytes itself, and has the two stores step together, so that chance has no part.
`a_small_clear_frees_a_full_disk_of_which_stores_share_no_folder` has three real stores on bind mounts of one ext4 disk. Without the fix it would fail only rarely. No other file system has been tried on a full disk.
`on_a_full_disk_a_store_whose_turn_may_be_unseen_claims_what_it_has_left_to_move` steps a real writer, and fails if that makes no claims.
`of_two_stores_on_a_disk_without_fallocate_or_unnamed_files_one_frees_a_file` has the kernel refuse both calls, and failed before. It replaces a test that stood in for such a file system by a missing folder, where nothing can be claimed.

**Cost.** No format changes. In a container, a full disk is as low from the start of a file's collection as it used to be at the end, which leaves compactions less room for longer.
A frozen store keeps its claim until it runs again or dies, and so may keep others from emptying a large file. One that froze at its last step always did.
Without `fallocate`, a claim writes as much as it is about to move, which for one file is 256 MiB at most, and the store's own writes wait for that. A crash can leave an empty file `claim`, which nothing reads.

**Second reader,** by reading. No claim outlives its use: an error or a stop drops the writer, and the collector is idle only after a step that has released it. `Room::allows` accepts all that the sweep keeps, so no victim is refused for ever.
A claim does not protect its holder from a store that has drawn a lower limit. The first then gives up its victim, and the second can finish. Near the last quarter of the reserve, clears can now be refused for all of a file's collection, and not only at its end.
The changed test is as strict as it was. No test would surely have failed if the writer stopped making claims, so one was added. File systems that could not make one were a known issue for a while.

**Another reader,** of written claims. A claim handed back a 64th of the reserve for each step, however little that moved, and took the rest again at the next. Without `fallocate` that was up to 8 MiB of noise and a sync for every step.
It now hands back only what the step moves. `a_claim_hands_back_no_more_than_its_step_moves` failed before, with 16 MB claimed again to move 6.
With both calls made to fail, the three real stores on one ext4 disk passed three runs of three. Nodes of this release and of 3cd6cf4 start and serve with a leftover file `claim`.
The new test has the same check as the one it replaces, and fails without either half of the fix. No file system that really lacks those calls was tried, nor one that only pretends to allocate.

**A third reader,** of that change, by reading only. The rows are now read before the claim, but nothing can write in between. A step hands back its keys and values, and keeps the records' headers claimed until the next. Nothing was found.
