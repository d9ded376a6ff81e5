# snapshots-take-all-descriptors

**As it stands:** fixed. All value files of a process, those of snapshots included, keep about a quarter of its limit on open files at most.

**Found by** an independent test of the promises, on 252a0406. With a limit of 1,024, eight readers of snapshots of 0.6 GB gave every node `Too many open files`, and nothing committed.

**Cause.** An open store kept each of its files open, and each snapshot that is read is another store. A large enough live store would have done the same alone.

**Fix.** `engine/src/files/descriptors.rs` has the budget, and every value file is opened for reading through it. A file that finds no room is opened for each read, on a thread, and stays open once there is room.
A read that is under way gets a descriptor before its file is removed or its store is closed. Files that wait to be shrunk take a sixteenth of the limit at most.

**Options.** To refuse a snapshot's reads would leave the live store unbounded. To close the file that was used longest ago needs a lock in every read, and must wait for io_uring.

**Cost.** Beyond the budget, a cold read takes a thread and about four more system calls. That was not measured.

**Test.** `stores_with_more_files_than_descriptors_are_written_read_and_checked` failed with that error.
The first reproducer now passes, with 327 descriptors where it had 1,022.
