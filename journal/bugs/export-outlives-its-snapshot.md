# export-outlives-its-snapshot

**As it stands:** fixed. An export that ran for longer than `--keep` lost its snapshot.

**Found by** an independent test of exports.

**Cause.** Nothing renewed it.

**Fix.** The export renews its own snapshot while it runs.

**Test.** `a_running_export_renews_its_snapshot`.

**Cost.** None.
