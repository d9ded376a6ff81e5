# One upgrade by stop and restart

**As it stands.** This build speaks protocol version 11 only. It opens data folders whose cluster version is 9 (3cd6cf4) or 10 (7f152596).
A node that starts on such a folder raises the version in both twins of its identity before it writes anything else, and in its register as it loads that.
The old release then refuses the folder. [Rolling upgrades](upgrades.md) begin again from version 11.

**The problem.** To run beside nodes of version 9, the server had three modules that tested their disks and logs from outside, seven gates on the cluster version and 22 marked fields.
Three known issues could not be closed, because their cause was in the old build: [old-nodes-counted](bugs/old-nodes-counted.md), [payloads-pass-budget](bugs/payloads-pass-budget.md) and [expire-between-workers](bugs/expire-between-workers.md).
And the rules on which stores may be served or erased only hold if every node follows them.

**The trap.** A node checked its stored cluster version against the versions that it *speaks*. Raising the oldest of those would have refused every existing folder, although all its formats can be read.
So `Release::open` is now separate from `Release::check`.

**Options for raising the version.**

| option | verdict |
|---|---|
| The first controller finalizes, by a recovery | Lost. Until then, nodes would run at a version that they do not speak, and each new stored format would need a gate. The folder would be unmarked while its log and store are opened |
| An offline command that converts a folder | Lost. One more step on every machine, which does only what the start can |
| Each node raises its own copy | Chosen. It needs no agreement: all nodes arrive at the same number, old and new nodes refuse each other's connections, and no generation outlives the stop |
| Likewise for any version below the oldest spoken | Lost. A node that is given a release two ahead, by mistake, in a running cluster would mark its folder and could not go back |

**An operator who restarts one node at a time,** as the guide used to say, would get a node that can neither join nor go back. So before a node raises its version, it pings the coordinators and role holders, and exits if one refuses its protocol version.
A node that the pings miss costs no data, because old and new nodes cannot connect.

**Checked with real builds.** `scripts/write-old-data` has 3cd6cf4 and 7f152596 write five archives of 47 to 90 kB, which `cli/tests/operations/old_releases` opens. The backup's URL goes through `/proc/self/cwd`, so that a running backup survives being unpacked elsewhere.
`scripts/check-import` carried 1,912 rows over from the real 1aea678, whose folders are refused. It needs that build's binary and library, and so is not in the suite.

**What went.** The stories of an old controller being challenged, and of `force-recover` refusing beside old nodes, guarded only what was deleted, and so did five mutants.
Three more expected a low margin because logs of version 9 are never repaired. `margins.rs` and `log_copies.rs` check those promises with repairs.
The other stories of version 9 now play version 11 beside a pretended 12, in `mixed_releases.rs`.
Three stories used version 9 to keep storage from deferring a key. That path is still taken when too many keys are deferred, so they now set that limit to zero.
