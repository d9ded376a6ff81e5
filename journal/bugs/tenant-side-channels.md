# tenant-side-channels

**As it stands:** a limit. A tenant can tell how busy the cluster is.

**Found by** a reading of the guide against the promises.

**Fix.** A standby's progress showed a tenant the bytes of the whole stream. That figure is now zero for it.

**Why the rest stays.** A versionstamp is a commit's version and its place in its batch, and must order it among all tenants' commits, since they can share keys. So it counts others' commits. And a request that shares a processor or a disk with others takes longer while they are busy, unless each tenant has a fixed slice that stays idle otherwise. Neither shows a key, a value or a name. Tenants that must hide their load need clusters of their own.

**Test.** `a_tenant_is_not_told_how_much_the_standby_has_received`.
