# restore-resumes-stale

**As it stands:** fixed. [A restore's keys are locked](../backup-at-scale.md), so nobody can change them. That replaced the audit described here.

**How it showed.** A restore was killed, the operator cleared the keys, and later ran `restore --overwrite`. It said "Resumed, and restored all keys", with 14,561 rows of 15,001, a stray key, and the old version.

**Cause.** The checkpoint counts the restore's own transactions, and was trusted whatever else had happened.

**Sibling.** A plain `restore` resumed an abandoned `restore --version`, and so gave that version for the newest. The checkpoint's checksum now covers how the version was asked for.

| not chosen | why |
|---|---|
| A lock on the keys | Every proxy would have to know of it, and an abandoned restore would stop applications |
| A running digest in the checkpoint | Every restore would have to read each key before its log changes it |
| A change feed from the interruption on | It proves nothing once its hold is broken, after an hour at most |

**Test.** `an_interrupted_restore_goes_on_only_if_nobody_has_changed_its_keys`, with four sorts of change at three points, catches the mutant `backup-resumes-unaudited`.
`a_second_command_takes_a_restore_over_and_does_not_mistake_the_first_for_a_stranger` catches `backup-resumes-beside-another`, which 200 seeds of the drill did not.
The simulator's drill now has every resumed restore pass the audit. It had missed the bug because nobody else wrote to its target.

**Cost.** Nothing for a restore that is not interrupted. One that is resumed reads back all that it had written, and those files again: one of 621 MiB that was killed near its end took 5.3 s to resume and finish, after 25 s for its first part, on a busy machine.
At first it read a long log many times over ([restore-audit-rereads-log](restore-audit-rereads-log.md)). Two commands no longer share one restore: the later one ends the earlier, unless [that is still running](restore-aborts-restore.md).
So the mutant `backup-lane-count-unguarded`, which needed two at once, has gone. No format changes.

**Second reader.** On real processes, restores of all keys and of prefixes were killed up to nine times each, some with a key changed meanwhile. The log had a hot counter, range clears and seven sorts of atomic operation. Every one ended with the right rows.
So did 400 seeds with a backup in each. The removed mutant survived 240 such seeds. Its guard stays, for a commit whose outcome stays unknown and which may still land, but no test has that case.
