# A folder of its own for the log

**As it stands:** `node --log-dir` puts the log on another disk. Two empty files with the same random number pair it with the data folder, and a node refuses to start with any other pair ([`log_folder.rs`](../crates/server/src/node/log_folder.rs)).
Its gain has not been measured, since the test machine has one disk.

## The problem

Where they share a disk, the logs make two fifths of the writes and nearly all flushes, and each commit waits in storage's queue.
But a second folder is a second thing to get wrong. With its disk unmounted, a node would come up as itself with an empty log. One such node is safe, and a wrong unit file on all of them is not.

## The options

| | |
|---|---|
| No marks: go by the writer in each segment's name | An empty folder says nothing, and that is the likeliest mistake |
| The log folder's path in the identity | Mounts move. The path says nothing of what is mounted there, and a format would change |
| The node's id in the log folder | A node that has lost its identity and has no store gets a new id, and must keep its log |
| **A random number in both** | It can be checked before anything is read or written |

A node does not move an existing log by itself. That would be a copy between disks which a power cut can interrupt, onto what may be an unmounted path. It says which files to move.

A node reports the lesser free space of its two disks, and tests both. So storage's unwritten bytes count against a smaller log disk too, which errs toward refusing commits early.
