# backup-lacks-suspended-tenants

**As it stands:** fixed. While tenants were suspended, a new backup got no table of them, and a running one missed their revocations.

**Found by** an independent reading of the tenants' fixes, and shown in the simulator and, by an independent test of tenants, on real processes.

**Cause.** [The fix](force-recover-undoes-revocation.md) that brought suspensions kept the stored table, since the present one may lack a revocation.

**Fix.** The table is stored with a mark that it is suspended. A cluster that gets it from a restore starts with its tenants suspended.

**Cost.** Version 2 of the format `backup-tenants`, which no release has written, has one more field. Until an upgrade is finalized, a suspended table is still left out.

**Test.** `a_backup_has_a_suspended_table_and_its_restore_grants_nothing_unasked` failed before. The mutant is `tenant-restore-ends-suspension`.
