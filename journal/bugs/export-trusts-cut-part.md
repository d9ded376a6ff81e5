# export-trusts-cut-part

**As it stands:** fixed. A resumed export certified a part that had lost rows meanwhile.

**Found by** an independent test of exports.

**Cause.** The totals came from whatever the old parts held.

**Fix.** `_export.json` records each part's totals as it is finished. A part that does not have just those is written again.

**Test.** `a_resumed_export_writes_a_part_again_that_has_lost_rows`.

**Cost.** Two more syncs for each part. An export that an earlier release began writes all its parts again.
