# reindex-drops-newer-fields

**As it stands:** fixed. `reindex` rewrote records without the fields that its release's decoder skips.

**Found by** an independent test of clients and layers.

**How it showed.** After a rollback, the older release reindexed, and every note lost its attachment.

**Cause.** `reindex` decoded each outdated record, and encoded it again.

**Fix.** It writes the stored bytes back, with a new list of entries (`Replacement::reindexed`).

**Test.** `reindexing_keeps_what_a_release_does_not_know_of_a_record`. The mutant `layers-reindex-encodes-anew`.

**Cost.** None.

This is the same bug as index-build-drops-fields, which work that never landed had found by reading. There it also affected a builder of indexes that this tree does not have.
