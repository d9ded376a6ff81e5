# unmounted-folder-takes-files

**As it stands:** fixed. A request to a folder fails unless, before and after it, the path leads to the folder that was opened.

**How it showed.** A backup went to the root of a mount, which was unmounted for 0.15 s, sixty times. `backup stop` succeeded and listed every version. Two log files and two range files were
under the mount point, on the worker's machine, and `verify` named them as missing. No version from such a file until the next snapshot can be restored.

**Cause.** The worker looks for the backup's id once a second, before it stores the manifest. If the folder was back by then, it listed what it had written meanwhile.
By reading, a mount point could also pass for a backup without a manifest, and so have the worker begin again and delete the real one.

**Fix.** The store of a folder compares its device and inode around each request. After a failure the worker begins another session, as always, and opens the folder anew.

**Not chosen.** To read the id around each file would be the same for every store, but S3 cannot be unmounted, and would pay two more requests for each.

**Tests.** `a_folder_that_is_unmounted_for_a_moment_takes_no_write_and_does_not_read_as_empty`, which failed before, and `a_request_fails_if_its_folder_is_unmounted_meanwhile`. The first case now leaves nothing under the mount point.
The earlier tests took the folder away for seconds, and left no empty one in its place.

**The last race, closed.** The folder could still go and come back within one request. Each request now opens the folder, checks that handle, and reaches every file through it (`cli/src/folder_store.rs`).
An unmount meanwhile is refused as busy, or is lazy and leaves the handle where it was. Test: `a_request_stays_in_a_folder_that_goes_and_comes_back_meanwhile`.

**Cost.** One more `stat` for each request. If a folder comes back as another device, a running `restore`, `verify` or `expire` fails, and must be run again.

**Second reader.** Replaced the folder, behind a symbolic link, with a copy while the backup ran. The worker opened it anew, and `stop` and `verify` succeeded. By reading, no race is left but the one above.
**One false refusal:** a folder on an overlay of two file systems, without `xino`, got another inode number once the kernel had dropped it from its cache. Some FUSE file systems may too. By reading, the worker then begins another session,
and a command fails and must be run again. To hold the folder open would pin the number, but also keep it from being unmounted, so that was left. NFS and btrfs were not tried.

**Another second reader** unmounted a bind mount 95 times in 215 s, for up to 0.3 s, under load, while the worker was killed 17 times and `expire` ran or was killed 51 times. 84 restores were exact, and `stop` and `verify` succeeded.
One file was left under the mount point, which no restore missed.
