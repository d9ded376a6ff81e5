# copy-of-dropped-history

**As it stands:** fixed. It was found by reading, during the fix of [second-stores-not-repaired](second-stores-not-repaired.md), and then shown in the simulator.

**How it showed.** A store was off during a forced recovery, and its dropped commits included a leap, as in an import or a restore. For a moment after it started, it gave a copier the dropped rows.

**Cause.** A source raises a copy's version to the newest that it has. That store's was in the dropped history, beyond the present. It learns so only from a read version, a round trip after it has opened.

**Fix.** If a recovery was ever forced, a store's version is used only once its position has been compared with the logs. Until then the copier's own version stands, which such a store refuses.

**Test.** `a_store_whose_dropped_history_had_leapt_gives_no_copy_of_it` failed before. The mutant is `history-quarantine-trusted`.

**Cost.** None known.

**Second reader,** by reading, and by running the story. Nothing was found. At the copier's version, a store that is behind waits for a batch and so compares its position first, and one that has leapt ahead refuses.
