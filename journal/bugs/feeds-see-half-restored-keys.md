# feeds-see-half-restored-keys

**As it stands:** fixed. A feed or a watch passed the lock of a restore or an import, and showed its keys half written.

**Found by** reading.

**Cause.** A feed reads the logs, which know nothing of locks. A watch read the window without asking about them.

**Fix.** The client gives out no stretch that ends within a restore of the feed's keys (`client/src/withheld.rs`). It goes on reading, and gives all at once when the restore has ended, each mutation still at its own version.
So a position is always one at which the keys could be read. Beyond 256 MiB it fails with `TooFarBehind`. `changes --until` refuses a version within a restore.
The restores' notices decide. They are read only for a feed's first stretch, for one that clears a range, and during a restore, and not even then if the stretch's generation has no lock. A first attempt took that shortcut for tenants too, whose views show no locks.

A storage server's watch waits while its key is locked, and compares the value afterwards.

| not taken | why |
|---|---|
| To stop reading until the lock is lifted | The feed would lose its place in the logs, and its reader would still pass through the same states |
| A new kind of event | Existing readers would ignore it |
| To end every feed that meets a restore | The restore of one user's keys would have the readers of all keys scan afresh |

**Tests.** `a_feed_shows_nothing_of_a_restore_until_it_has_finished`, the stories of `restore_followers.rs`, `a_run_does_not_end_within_an_import`, and the mutants `feed-passes-restore` and `watch-passes-lock`.
The limit has only a unit test, `it_takes_only_so_much`.

**Cost.** A feed that covers any locked key gives nothing meanwhile, also of its other keys, and its hold does not move ([long-restore-ends-held-feeds](long-restore-ends-held-feeds.md)). It can take 256 MiB of its reader's memory, and give as much in one answer.
A reader that must have every write of a larger restore asks for the old behaviour, with `changes_within_restores` or `--within-restores`. Clients of protocol 11 have only that.
For a tenant, with a standby, or while any keys are locked, a stretch that clears a range waits for a read of the notices.
