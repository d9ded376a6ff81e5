# forked-workers-lose-commits

**As it stands:** fixed. Workers that a Rust program had forked drew the same commit ids, so one was told that its commit had succeeded when only a sibling's had.

**Found by** an independent test of the clients.

**How it showed.** A program reads one key, drops its `Database`, and forks workers that each open their own. The proxy's node is killed ten times in 20 s.
Of about 40,000 acknowledged commits, 124 to 146 were missing. None was if the parent did not connect first.

**Cause.** `Runtime::random` used a generator in the thread's memory, which `fork` copies and nothing seeded again. A proxy resolves a commit in doubt by searching the logs for its id, and found the sibling's.
The nonces of snapshots, the ids of backups and restores, and the salts of encrypted backups came from the same generator.

**Fix.** `Runtime::random` asks the kernel each time, so there is no state to copy. `random_below` and `random_fraction`, which serve jitter and the choice of servers, keep the cheap generator.
Each commit draws its id anew, where a client used to count them, so two copies of one `Database` share none either.
The tag in a cursor of `reindex` is drawn without a runtime, and now includes the process id.

**Test.** `a_parent_and_its_children_draw_different_ids`, in `runtime/tests/fork.rs`.

**Cost.** A system call for each id, and so for each commit.
