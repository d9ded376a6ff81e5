# leftover-files

**As it stands:** open. It is what is left of [leftover-store](leftover-store.md).

**How it shows.** A node whose two identity files are both damaged starts as a new one, and keeps its store, log and register, even if those are of another cluster or founding.
By reading, so does a folder that has a log or a register, but no identity and no store. As with a leftover store, the new cluster may then not start.

**What was tried.** To refuse a folder whose identity is damaged. But within one founding such a node heals by itself, and seed 95 of the simulator needs it to.
Telling the two apart needs the founding in the store's manifest and in the log, which changes both formats. That has not been tried.

**Test.** `a_folder_of_another_cluster_is_refused_although_its_identity_is_damaged`, which is expected to fail.
