# written-off-shard-cleared-twice

**As it stands:** fixed. It lost acknowledged commits in silence, and took damage to one store in the moments after a write-off.

**How it showed.** It was found by reading, and a second reader showed it in the simulator. The new owner of a written-off shard served it, took a commit, and put its store in quarantine before the shard had other owners.
It then cleared the shard again, although the old store still had the row.

**Cause.** The mark that tells the new owner to start the shard empty stayed until the shard had other owners.

**Fix.** The new owner removes the mark as soon as the empty shard is on its disk (`storage/copy/mod.rs`). After that it copies like any other, from its own quarantine too.

**Option that lost.** To remove the mark in the commit that clears. A crash just after that would leave the shard with no copy, and need another write-off.

**Test.** `a_shard_that_was_written_off_is_not_cleared_again_when_its_only_owner_finds_damage`. The mutant is `write-off-mark-stays`.

**Cost.** One more commit for each shard. If the only copy is really lost, the shard must be written off again, as when its owner dies. No message or format changes.

**What it does not reach.** The mark stays as before if the new owner stops in the few milliseconds before that commit, or runs an earlier build.
