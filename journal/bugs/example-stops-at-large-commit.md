# example-stops-at-large-commit

**As it stands:** fixed.

**How it showed.** It was found by reading, and then by a commit of 80 notes whose entries take 16 MB.

**Cause.** It applied a whole answer of the feed in one transaction, and made keys that are longer than the notes' own.

**Fix.** It takes as many transactions as it needs, also for one range clear, and the last saves the position. Repeating the others after a crash is harmless.
A note whose key is too long for an entry, or whose entries take over 2 MB, was at first left out of the index. Now an entry names a key of over 48 bytes by its hash, so that every note fits.

**Test.** `the_example_gets_past_large_commits_and_long_keys`.

**Cost.** Readers of the index can see part of a large commit.
