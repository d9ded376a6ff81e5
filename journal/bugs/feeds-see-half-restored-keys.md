# feeds-see-half-restored-keys

**As it stands:** open. A feed or a watch passes the lock of a restore or an import, and shows its keys half written.

**Found by** reading.

**Cause.** A feed reads the logs, which know nothing of locks.

**Why it stays.** A feed must give every mutation at its own version, and an open one must miss no restored row. To hold it back until the lock is lifted would lose its place in the logs after 30 seconds, and its reader would still pass through the same states. A whole restore does not fit in one commit. It needs a new kind of event, which readers must heed. A watch gives no value, and the read that follows it waits.

**Test.** `a_feed_shows_nothing_of_a_restore_until_it_has_finished` is expected to fail.
