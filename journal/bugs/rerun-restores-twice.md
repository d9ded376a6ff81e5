# rerun-restores-twice

**As it stands:** fixed. If a restore had finished without its command, running the command again, as the guide says, restored anew and erased later commits.

**Found by** an independent test of restores.

**Cause.** The same request joined only an unfinished restore.

**Fix.** The cluster keeps a mark until some command has told of the restore's end. While it is there, and nothing else has restored those keys, the same request only reports the end.
After that, it says that the restore is a repeat, and at a terminal it asks. Demanding `--yes` from scripts too was not chosen: it would break every drill that restores one backup again and again.

**Test.** `the_same_request_reports_a_restore_that_finished_unseen_and_erases_nothing`, and the mutant `restore-forgets-unreported-end`.

**Cost.** An operator who interrupted a restore, and later wants the same one anew, runs the command twice. A command that is killed between removing the mark and exiting counts as having told.
