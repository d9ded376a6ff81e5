# world-readable

**As it stands:** fixed. The binary runs under umask 077, and closes a data folder, a backup's folder or that of `dev` when it opens one (`cli/src/privacy.rs`).

**How it showed.** On a cluster with TLS, the user `nobody` found a stored value in a log and in a folder backup.

**Cause.** Modes were left to the inherited umask.

**Not chosen.** A mode at each place that creates a file. RocksDB has no such option, and the next new place would forget it.

**What the umask alone broke.** `backup start` and `expire` write into the nodes' folder, often as root, and the nodes could not read that. So the store gives what root writes to the nodes' user, and the backup's id stays readable.
And to close a folder that root owns and the nodes may write to would lock them out. Such a folder stays as it is, and our entries in it are closed.

**Tests.** `all_that_is_created_is_private_and_an_open_folder_becomes_so`, on real processes, and those of `privacy.rs` and `folder_store.rs`.

**Cost.** A third user who read a folder backup needs it shared with a group. A new cluster file is private too, so it must be installed with a mode, as the guide does.
