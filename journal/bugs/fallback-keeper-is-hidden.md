# fallback-keeper-is-hidden

**As it stands:** fixed. A node of the pipeline class kept the only copy of some rows, and was called safe to remove.

**Found by** an independent test of the operator's tools.

**Cause.** Such a node sent a report of its storage only if it had shards or snapshots, or was rebuilding.

**Fix.** It also sends one if it has a store set aside, or a folder that is not its own.

**Test.** `a_node_of_the_pipeline_class_reports_the_store_that_it_has_set_aside`.
