# import-then-rollback

**As it stands:** open. If all disks are put back within a minute of an import, a feed can later accept an undone version, and skip a commit.

**Found by** an independent test of the fix of [imports-double-time](imports-double-time.md), which caused it.

**Cause,** by reading. An import that leaps lands a minute beyond the line of versions, and a cold start only on it.

**A fix to try.** Have a cold start leap that minute further too. No test shows it yet.
