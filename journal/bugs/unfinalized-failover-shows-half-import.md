# unfinalized-failover-shows-half-import

**As it stands:** gone with protocol 11, since [protocol 13](../stop-and-restart.md#protocol-13) has no such state. Its guard and its tests went too. After a failover during an import, a standby at cluster version 11 served the keys half imported.

**Found by** an independent test of the fix of [rollback-leaves-import-locked](rollback-leaves-import-locked.md), on real processes. The new primary served none of 3,000 rows that both the old state and the import had.
`status` was healthy, a feed of those keys stood still, and `restore --abandon` found nothing to abandon. Release 252a0406 did not lock either.

**Cause.** That fix has a standby lock nothing before its upgrade is finalized, and nothing makes up for the lock when it takes over.

**Fix.** A primary that is not finalized refuses an import, unless its standby answers that it is (`backup/src/restore/exclusions.rs`). That covers every step of an upgrade that takes the standby first, as the guide says.

**What stayed open.** A primary that was finalized before its standby does not ask, and the last release's command line never does.

| not taken | why |
|---|---|
| Every primary asks | No import could begin while the standby is out of reach. The primary would have to remember the standby's version |
| The failover locks what the open notices name | The lock would have to be in place before the site serves, and a standby without its primary cannot commit the record. It was found too late for that |
| Locking before `finalize` again | That lost data |

**Tests.** `an_import_is_refused_while_neither_site_is_finalized`, and the mutant `import-passes-unfinalized-standby`. `an_unfinalized_standby_that_takes_over_during_an_import_shows_nothing_of_it` is expected to fail.

**Cost.** During an upgrade, `import` needs the standby finalized and in reach, or detached. The last release took it without.
