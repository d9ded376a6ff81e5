# new-import-stops-old-ages

**As it stands:** open. This release's `import` made a distributor of the last take a leap off twice, so snapshots outlasted their time.

**Found by** an independent test of the fix of [import-then-rollback](import-then-rollback.md), which caused it, on real processes. Beside an import every 25 s, a snapshot was called 15 s old after 75 s.

**Cause.** An import notes a leap of up to a minute ahead. A distributor of protocol 11 then saw a step of over 15 s from the noted present, and added the same stretch again.
