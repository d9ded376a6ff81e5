# exclude-trusts-stale-map

**As it stands:** fixed. A machine was called safe to remove, and became an owner a moment later.

**Found by** an independent test of the operator's tools.

**Cause.** Status joined a new exclusion with a report of the distributor from before it.

**Fix.** A report names the revision of the cluster state whose exclusions the planner has, and a machine is safe only if it has been excluded ever since. A list of the machines would not do: after `include` and `exclude`, an old report has the same.

**Cost.** An empty machine is safe two reports later, which is 0.4 s. The field needs protocol 12.

**Test.** `a_machine_gets_no_shard_once_it_has_been_called_safe_to_remove`.
