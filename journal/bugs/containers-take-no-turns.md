# containers-take-no-turns

**As it stands:** open. It is what is left of [collectors-stop-each-other](collectors-stop-each-other.md). No data is lost.

**How it shows.** Stores share a disk that is below its reserve, but see no folder of it in common, as in containers that each mount a subfolder. After a clear, two can begin to empty a file at once,
and each take the room that the other needs to finish. Commits then stay refused until a little space is freed, or more is cleared. Before there were turns, one run in 234 ended so.

**Cause.** A turn is a lock on the highest folder of the disk that a store can see, and each of these sees another.

| way out | why not |
|---|---|
| Limits drawn at random, and small steps | They are in place, and make it rare |
| Claiming the room with `fallocate` before a file is begun | Not built. It needs nothing but the disk, and is the one to try. But a frozen store would keep its claim, which a turn's lease avoids, and a claim takes the disk below its reserve at once |

**Test.** `of_two_stores_that_share_only_a_disk_one_frees_a_file` is expected to fail. It has the real turns and limits, but counts the bytes itself, and has the two stores step together, so that chance has no part.
With a folder in common, the same steps free a file.
