# forced-clone-supersedes-original

**As it stands:** fixed. `force-recover` on copied disks stopped the original, if the cluster file still had its addresses.

**Found by** a reading of the guide against the promises.

**Cause.** One old address in the file made the plan replace its parent. Copies and moved disks look the same, so the command had guessed.

**Fix.** If no coordinator or log answers at its old address, and the file names one, the plan is not cleared. The operator corrects the file, or adds `--moved`.

**Cost.** That flag, after such a move. A copy that runs under the original's very addresses cannot be told from it.

**Test.** `a_clone_whose_cluster_file_names_its_original_is_not_forced_unasked` failed before.
