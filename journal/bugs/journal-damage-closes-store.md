# journal-damage-closes-store

**As it stands:** open. A store that has lost a whole recent record of its journal serves no client.

**Found by** the fix of [native-journal-damage-hides-all-rows](native-journal-damage-hides-all-rows.md), which left this case. It takes several bad sectors in one record after the last checkpoint.

**How it shows.** Other replicas refill the store. If all three have such damage, nothing is served until an operator runs `salvage` (D4, D7).

**Cause.** The lost record may have changed any row, so none is known to be current.

**A fix** would go back to the last whole record, and catch up from the logs if they still reach that far. It has not been tried.

**Test.** `a_lost_last_record_leaves_the_earlier_rows_for_salvage` accepts the present behaviour. None demands the fix.
