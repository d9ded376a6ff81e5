# imports-starve-readers

**As it stands:** open. Beside imports that follow each other within seconds, a transaction that takes over 2.5 s can be too old on every attempt.

**Found by** an independent test of the fix of [import-then-rollback](import-then-rollback.md), which caused it, on real processes. Beside an import of one unrelated key every 1.7 s, a read of 3.2 s got error 1007 in 13 of 13 attempts. Release 252a0406 let it through.

**Cause.** Each import leaps to the [line](../../crates/protocol/src/version_line.rs), by as much as the time since the last. Versions then run at twice the clock, and the window of five million lasts for 2.5 s.
Each leap also puts the times around it in doubt, so `restore --time` refuses those, for any keys that were being written.

**Why the fix that caused it stays.** This bug refuses and delays, and ends when the imports do. Undoing that fix would bring back a feed that skips a commit without notice, and leaps of two years. We judged the wrong answer worse.

| not taken | why |
|---|---|
| No leap for the cluster's own export | An import is not told whose export it has, and a clone's has the same name. It would not help imports from elsewhere |
| A margin beyond the line, or no leap soon after the last | See import-then-rollback |
| A window that leaves out leaps | It is the real cure, but changes resolvers, storage and clients. It was found too late for that |

**Test.** `a_read_within_the_window_gets_through_beside_repeated_imports` is expected to fail.
