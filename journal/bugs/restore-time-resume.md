# restore-time-resume

**As it stands:** fixed. The checkpoint's checksum covers the time that was asked for, and the same time resumes it, at the version that it was begun with.

**How it showed.** The same command again said that "another restore" was unfinished.

**Cause.** A time's version is estimated from the newest reading of the clock too, which changes as the backup runs. Resuming wanted the same version to the microsecond.

**Test.** `only_the_same_request_resumes_a_restore_and_a_time_does_while_the_backup_runs`, in the simulator. The earlier tests resumed only by version, from a stopped backup.

**Cost.** A `restore --time` that 3cd6cf4 began is resumed by `--version`, with the version that the error names. Those that this build begins with `--time` or `--version`, 3cd6cf4 cannot resume.

**Second reader.** Nothing found. The story passed on 40 seeds.

**Another second reader** killed `restore --time --overwrite` at random moments, again and again, on real processes, while the backup ran, lost its workers and was expired. Of 84 restores that ended, 81 had been resumed.
Each had exactly the commits up to its version, atomic additions included, and that version was the time's. Six more were refused: three in doubt, two for an unmounted folder, and one past the backup's end.
