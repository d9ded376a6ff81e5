# backup-start-resets-options

**As it stands:** fixed. Changing one option of a backup put the others back to their defaults.

**Found by** an independent test of the guides.

**Cause.** The schedule was built from the last command alone.

**Fix.** The same backup keeps the options that are left out. `--defaults` is the way back.

**Test.** `a_backup_keeps_the_options_that_a_later_start_leaves_out`.

**Cost.** None.
