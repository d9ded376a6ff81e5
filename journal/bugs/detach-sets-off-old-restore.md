# detach-sets-off-old-restore

**As it stands:** fixed. A restore whose cluster got a standby while it verified waited unseen, and erased live data at a later `detach`.

**Found by** two independent tests, of sites and of the operator's commands.

**Cause.** `lock::place` dropped the controller's reason, and asked again for ever. Only the command checked for a standby, once.

**Fix.** The driver checks the site before it writes, and a refusal of the lock in a paired cluster ends the restore with that reason. Any other refusal shows as its trouble. `restore/exclusions.rs` has the whole table.

**Test.** `a_restore_ends_if_a_standby_is_attached_while_it_verifies`.

**Cost.** None.
