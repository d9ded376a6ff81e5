# margin-leaves-snapshots-out

**As it stands:** fixed. `status` said that a machine could be lost although it had the last copy of some keys of a snapshot. So the fault harness could destroy a snapshot, and then fail its final `check`.

**How it showed.** `a_real_cluster_keeps_its_promises` failed once: "no running node has a sound copy of some keys of the unnamed snapshot". No read was wrong, and no commit was lost.

| second | what happened, on five machines |
|---|---|
| 66.2 | A storm erased the disks of 2 and 3 |
| 72.2 to 74.7 | The snapshot was made, while they were rebuilding |
| 80.2 | `failures_survivable` was 2 again. The disks of 3 were erased |
| 88.9 | It was 1. The disks of 4 were erased |
| 90.0 | The last read of the snapshot that was answered began. Its reader gave up at 97.2, by its own timeout |
| 91.0 | `check` began, and rightly failed |

**Cause.** A snapshot survives the loss of two machines, counting those that are rebuilding when it is made, and [its copies are not made up](snapshot-copies-not-repaired.md). This one lost three: 2, 3 and 4.
By the logs, only 0 and 1 erased a copy, and only once it had ended. `failures_survivable` counts shards, logs and coordinators, but no snapshots, and the harness begins each fault as soon as that number is 2.
`check` and the count are the same at eca5f8b1.

**Wrong guess.** That it was [revived-run-erases-successors](revived-run-erases-successors.md). No node erased a copy early, and no other run was revived.

**How often.** Two of the three faults that erase disks must strike three machines between them, within the life of the last snapshot, which is at most 25 s.
From the shuffled order and the faults' lengths, that is a few runs in a hundred. This is an estimate, and it does not depend on load.

**Fix.** `failures_survivable` and `vital_zones` count the snapshots' copies. The harness thus waits for a short snapshot to end, before each fault and before its `check`.

**Cost.** The number stays low for as long as a named snapshot lacks a copy. The simulator keeps its snapshots through all damage, so it goes by `Status::failures_survivable_without_snapshots`, which is the old number.

**Test.** `status_is_not_healthy_while_a_snapshot_lacks_a_copy`, and the mutant `margin-leaves-snapshots-out`.
