# restore-aborts-restore

**As it stands:** fixed. A restore that overlaps a running one is refused, and [the cluster runs both](../backup-at-scale.md), so the lease is gone. An unfinished restore is replaced only by one that overwrites all its keys, or by `restore --abandon`. `status` shows it.

**How it showed.** While `--prefix ada/` ran, `--prefix bob/ --overwrite` succeeded. The first failed with 8 of its 2,000 rows, status said nothing, and its command did not resume it.

**Cause.** `--overwrite` also meant "give up any other restore", and every restore into live keys needs that flag.

**Fix.** Two rules. The transaction that begins a restore checks that it covers the unfinished one, which needs no clock. And a command holds a lease, which it renews every second.
The lease only prevents accidents. A command that is frozen for five seconds loses it, and the checkpoint's id then fences it, as before.

**Sibling.** `expire` deleted the files of a restore into its own cluster. It now keeps that version, once the restore has begun to write. And `import` refuses keys that an unfinished restore has.

**Not chosen.** Restores of disjoint ranges side by side. That needs a checkpoint for each, which is a change of format.

**Test.** `a_restore_that_was_cut_short_shows_and_outlasts_other_restores_and_expiries`, on real processes. The mutant is `backup-overwrites-another-restore`.

**Cost.** After a restore is killed, the next waits five seconds.
