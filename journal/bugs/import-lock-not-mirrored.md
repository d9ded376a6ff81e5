# import-lock-not-mirrored

**As it stands:** open. Local reads at a standby see keys half imported, and so do all reads after a failover during an import.

**Found by** reading.

**Cause.** The lock is in the primary's cluster state. The standby gets only the notice, which layers heed. No fix has been tried.

**Test.** `a_standby_shows_nothing_of_an_import_until_it_has_finished` is expected to fail.
