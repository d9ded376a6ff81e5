# switchover-forgets-commit

**As it stands:** fixed. A commit in doubt from before a standby was seeded had an unknown outcome after a switchover, seconds later.

**Found by** an independent check of clients' records.

**How it showed.** The client's loop retried, and paid twice.

**Cause.** The new primary has no ids from before its seeding, and asked nobody.

**Fix.** It asks its standby, which fences the attempts and searches its own logs. If that does not answer, the outcome is unknown as before. To hold a switchover back for 30 s was rejected, since it only moves the edge.

**Test.** `a_commit_from_before_the_standby_was_attached_is_resolved_after_a_switchover`.

**Cost.** One call to the other site, for such attempts only.
