# Upgrades by stop and restart

**As it stands.** This build speaks protocol version 13 only. It opens data folders whose cluster version is 9 (3cd6cf4), 10 (7f152596), 11 (252a0406) or 12 (eca5f8b1).
A node that starts on such a folder raises the version in both twins of its identity before it writes anything else, and in its register as it loads that.
The old release then refuses the folder. [Rolling upgrades](upgrades.md) begin again from version 13.

## Protocol 11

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

## Protocol 13

**The problem.** The commit pipeline's messages were about to be redesigned, and every change also had to speak protocol 11: 21 gates on the cluster version and 32 marked fields.
Three open bugs existed only beside that protocol. A rolling upgrade from 12 would have meant shipping and testing two pipelines, an estimated 4,800 lines more.

**The choice.** The same stop and restart, by the same code: `OPENED_ONLY` grew to 9 to 12. It breaks promise U1 for this one step. The means for rolling upgrades stay, and are tested against a made-up next release.

**What the raise had to learn.**

| finding | outcome |
|---|---|
| The file `overtaken`, new in 12, holds a third cluster state, which a node passes on to its fellows and clients | It is raised as it is loaded, like the register's two (`Release::raise`) |
| Folders before 12 do not say when their last recovery was, so their first cold start cannot tell how far an undone run may have got | It assumes the longest, and leaps by two to three lines, or up to 2.1e14 versions. No leap at all was the alternative, as at the step to 11. That would reuse versions if an upgrade were tried twice from copies of the folders |
| Two rules were explained by older peers, but guard more: only the command's own finding proves a port closed, and a connection that is refused beside open requests is closed at once | They stay |
| A standby of protocol 11 placed no lock for an import, and backups of that time can hold such keys | The checks stay, since they are about stored data |

**What the archives prove.** The older "killed" archives were killed at rest, and nothing showed that any commit was only in their logs. Those of eca5f8b1 are killed under six writers, one of which commits 1.1 MB at a time.
The test first checks that no store's file has a row of that load, and then that the cluster has each acknowledged commit whole, and at most one more of each writer.
In the archive with two teams, two proxies and two resolvers, the chunks of two acknowledged commits and of a third that never ended alternate between the teams.
