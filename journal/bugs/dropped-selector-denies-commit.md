# dropped-selector-denies-commit

**As it stands:** partly fixed. A tenant that dropped the future of a `get_key` had its commit denied.

**Found by** an independent test of the clients.

**Cause.** An unfinished selector conflicts with all that it might reach, up to an end of the key space.

**Fix.** One that is dropped conflicts with nothing, since nobody can learn its result.

**Left.** A Rust program that keeps such a future unfinished while it commits is still denied.

**Test.** `a_selector_that_is_dropped_does_not_get_a_commit_denied`.
