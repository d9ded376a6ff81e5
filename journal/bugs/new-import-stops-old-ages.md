# new-import-stops-old-ages

**As it stands:** fixed, and never released. This release's `import` made a distributor of the last take a leap off twice, so snapshots outlasted their time.

**Found by** an independent test of the fix of [import-then-rollback](import-then-rollback.md), which caused it, on real processes. Beside an import every 25 s, a snapshot was called 15 s old after 75 s.

**Cause.** An import notes a leap of up to a minute ahead. A distributor of protocol 11 then saw a step of over 15 s from the noted present, and added the same stretch again.

**Fix.** The import also notes the leap's end as the present (`client/src/leaps.rs`), so no distributor sees a step there.

**Test.** `a_leap_that_was_noted_ahead_is_not_there_to_be_noted_again` checks the stored record. It runs no code of that release.
