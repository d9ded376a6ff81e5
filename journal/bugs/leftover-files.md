# leftover-files

**As it stands:** fixed. The name of an empty file says whose a folder is, and one that has data but cannot say is refused. It was what was left of [leftover-store](leftover-store.md).

**How it showed.** A node whose two identity files were both damaged started as a new one, and kept its store, log and register, even if those were of another cluster or founding.
So did a folder that had a log or a register, but no identity and no store. The new cluster might then not start.

**Cause.** Only the contents of the identity files said whose the data was.

**Fix.** [`identity.rs`](../../crates/server/src/node/identity.rs). Before it takes any data, a node makes the *label* `founding-FOUNDING-of-CLUSTER` (now [with its id](unread-identity-erases-store.md)), which has no contents to be damaged. Without an identity it goes on
as a new node of that founding, so it still heals by itself in its own, and any other refuses it. With no label either, a log segment, an intact register or a store that opens makes the node refuse the folder.

**Wrong guesses.** To refuse every folder whose identity is damaged: within one founding such a node must heal. And that the founding would have to go into the formats of the store and the log.

**Tests.** `a_folder_of_another_cluster_is_refused_although_its_identity_is_damaged`, which failed before, and the two before it in `formats.rs`.
The story `a_node_of_an_earlier_founding_is_refused_although_its_identity_is_damaged` fails without the rule that the mutant `founding-label-ignored` removes, and the next one shows the healing. The simulator had never damaged the disk of an earlier founding.

**Cost.** One more empty file, which 3cd6cf4 ignores. A folder of 3cd6cf4 gets it at its first start. If both its identity files are damaged before that, it is refused, where it used to heal.

**Second reader.** Two new stories cut the power as a node moves to a forced founding, and bring back folders of the dropped history, each with its identity damaged. Neither found harm, and a real rollback to 3cd6cf4 and back kept the label.
But the label has no revision. So such a folder is not kept out of a forced founding, as it is with its identity, and its store is not marked as inherited. The store's own check of its position is what protects the data then.
