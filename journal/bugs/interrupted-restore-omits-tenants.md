# interrupted-restore-omits-tenants

**As it stands:** fixed. A restore of all keys whose command had died ended without the tenants.

**Found by** reading the guide against `restore --help`.

**Cause.** Only the command wrote the table.

**Fix.** The driver reads the table when it plans, and writes it before it finishes.

**Test.** `a_restore_of_all_keys_brings_the_tenants_without_its_command`.

**Cost.** None.
