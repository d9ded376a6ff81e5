# new-owner-reads-prefix-past

**As it stands:** fixed. A prefix's new owner could read what the earlier one had cleared, by a feed, a snapshot or an old read version.

**Found by** a review of tenants. It had only a note in the guide.

**Cause.** A right had no beginning.

**Fix.** Each right has the versionstamp of the commit that gave it, in a row of its own. The RPC layer holds every request against it, before any role sees the request: reads, feeds, watches, probes and read conflicts. An old read gets `TooOld` and not `Denied`, since an honest transaction may have begun just before the grant. A right that 252a0406 stored has no such row, and keeps all its past.

**Choices.** A read version in the record would need no rows, but another owner could write and clear a value between that and the commit. One start for the whole tenant would end its feeds whenever it gained a prefix.

**Left.** Shard boundaries inside a cleared prefix begin like its old keys, until the shards merge.

**Tests.** `a_prefixs_new_owner_cannot_read_its_past_and_keeps_that_of_its_old_keys` and `a_right_that_was_stored_without_a_start_keeps_its_past_when_the_record_changes`.

**A hole in the fix,** found by an independent test of it: the command of 252a0406 removes a prefix and leaves its start, which a later grant then kept. A start now counts only under a prefix of the present record. Its test is `a_right_that_was_removed_without_its_start_begins_anew`.
