# attach-overwrites-commit

**As it stands:** fixed. A commit at a cluster just as it was attached as a standby was overwritten.

**Found by** reading.

**Cause.** The command looked for rows, and then asked for the change of role. Nothing kept writers out between the two.

**Fix.** The controller locks all keys, looks for rows, and changes the role before it lifts the lock.

**Cost.** One more recovery at the new standby. A controller of protocol 11 does not look.

**Test.** `a_commit_that_comes_after_the_last_look_of_attach_is_kept`, and the mutant `standby-overwrites-own-rows`.
