# restore-of-nothing-succeeds

**As it stands:** fixed. A restore of a prefix that matched nothing said "Restored", and succeeded.

**Found by** a mistyped prefix, as a new user might give for a tuple.

**Cause.** A restore counts files and not rows, and a file may cover the prefix without having a row in it.

**Fix.** The command looks at the keys before and after. If they are empty afterwards, and the logs show no commit to them since, it says that the backup has no rows there.
It fails if they were empty before too, unless all keys were asked for. To go back to before a prefix had rows is a proper restore, and succeeds.

**Not taken.** A count of rows needs a new field in the stored state of each part, and a log's clears would make it wrong.

**Test.** `a_restore_of_a_prefix_that_matches_nothing_says_so` failed before.
