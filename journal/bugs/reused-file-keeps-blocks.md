# reused-file-keeps-blocks

**As it stands:** fixed. On a full disk, a growing value file kept the blocks of the dead file that it was made from.

**How it showed.** `deleting_a_third_of_the_resident_rows_frees_a_full_disk` failed in 3 of 64 runs, eight or ten at a time on four busy cores. It fails at f3309743 too.

**Wrong guess.** That the collector had stalled. In a failed run it had finished: two files were left, with 13.9 MB of records, of which 13.8 were live. But they took 18.4 MB.

**Cause.** A new file takes the blocks of a spare, and gives back what it has not filled only when it is closed. A disk that is short keeps no spares, but a file could be begun
between the checkpoint that made one and the step that removes it, or before the disk ran short. No writes came to fill it. Each of the four streams could hold a dead file's size in that way.

**Fix.** While the disk is short, upkeep closes every growing file that has unused blocks. To reuse no spares then would have missed the files that were begun earlier.

**Cost.** One small file for each that is closed early.

**Tests.** That test passed 300 of 300 runs on the same cores. `a_full_disk_gets_back_the_unused_blocks_of_a_reused_file` stages it without a race.
