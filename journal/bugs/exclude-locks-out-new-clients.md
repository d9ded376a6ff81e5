# exclude-locks-out-new-clients

**As it stands:** fixed. `exclude` called the last machines in the cluster file safe to remove. Once they had stopped, running clients carried on, and no new client or command could connect.

**Found by** replacing all five first machines, as a new user would.

**Cause.** The controller judges what is safe to remove, and does not know its clients' files.

**Fix.** `exclude` and `status` check their own file (`cli/src/commands/status/seeds.rs`). If every running node in it is excluded, those machines are not safe to remove, and both say which addresses to use.
The machines are drained all the same.

**Not taken.** Rewriting the file would mend only the operator's copy, and hide that the applications' copies need the same change.

**Left.** Another copy of the file may name other machines than the operator's.

**Test.** `the_last_machine_in_the_cluster_file_is_not_safe_to_remove_until_the_file_names_another` failed before.
