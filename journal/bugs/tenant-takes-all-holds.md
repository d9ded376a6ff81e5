# tenant-takes-all-holds

**As it stands:** fixed. One tenant could take all 256 holds and all six unnamed snapshots.

**Found by** a reading of the guide against the promises.

**Cause.** Only the cluster's totals were limited.

**Fix.** A tenant gets two thirds of what others leave (`tenants::may_take_another`), counted in the transaction that adds one. Holds have their tenant in their names. Snapshots' owners have system keys of their own, so no format changes.

**Cost.** One tenant's new holds conflict with each other. Several tenants together can still use up the snapshots.

**Tests.** `one_tenant_cannot_take_all_holds` and `one_tenant_cannot_take_all_unnamed_snapshots` failed before.
