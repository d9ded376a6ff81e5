# commands-hang-at-detached-standby

**As it stands:** fixed. At a standby that got nothing from its primary, `backup start`, `backup stop` and a local `export` waited without end, and said nothing.

**Found by** an independent test of the operator's commands, on real processes.

**Cause.** Each commits, and [such a standby cannot](standby-cannot-repair.md). So the copy that it kept after a write-off could not be exported.

**Fix.** They and `snapshot` refuse, and say how to stop the standby. After that they work. A command that is under way when the link fails still waits for it.

**Test.** `a_detached_standby_refuses_what_it_cannot_commit_until_it_has_stopped`, which was not run without the fix.
