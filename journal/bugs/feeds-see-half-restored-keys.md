# feeds-see-half-restored-keys

**As it stands:** open. A feed or a watch passes the lock of a restore or an import, and shows its keys half written.

**Found by** reading.

**Cause.** A feed reads the logs, which know nothing of locks. No fix has been tried.

**Test.** `a_feed_shows_nothing_of_a_restore_until_it_has_finished` is expected to fail.
