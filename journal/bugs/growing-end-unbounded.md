# growing-end-unbounded

**As it stands:** open. In a load in key order, nothing bounds what one team takes while a handoff is under way.

**Found by** a run of [a bulk load](../bulk-loads.md) on overbooked cores. One handoff did not end for eight seconds, and six servers each took 500 MB, where three should have.

**Cause.** The growing end is not cut again while it moves (S5).

No fix has been tried, and no test shows it.
