# dropped-selector-denies-commit

**As it stands:** fixed. A tenant that dropped the future of a `get_key` had its commit denied.

**Found by** an independent test of the clients.

**Cause.** An unfinished selector conflicts with all that it might reach, up to an end of the key space.

**Fix.** One that is dropped conflicts with nothing, since nobody can learn its result.
A Rust program may also keep such a future unfinished while it commits. If that commit is denied, the client resolves the selectors itself, and sends it again with just what they depend on.

**Test.** `a_selector_that_is_dropped_does_not_get_a_commit_denied`, and `a_selector_that_is_unfinished_at_the_commit_conflicts_with_just_what_it_reads`.

**Cost.** Such a commit is sent twice.
