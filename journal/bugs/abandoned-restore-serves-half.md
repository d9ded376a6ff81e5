# abandoned-restore-serves-half

**As it stands:** open. `restore --abandon` unlocks keys that are half written, as it says.

**Found by** reading.

**Cause.** Clearing them would destroy rows of which a damaged backup may have no other copy. No other fix has been tried.

**Test.** `an_abandoned_restore_leaves_all_its_rows_or_none` is expected to fail.
