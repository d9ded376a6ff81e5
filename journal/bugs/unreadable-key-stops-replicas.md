# unreadable-key-stops-replicas

**As it stands:** fixed, once the cluster is at protocol version 10. It was what was left of [bad-sector](bad-sector.md), and the price of the fix of [passing-read-error-loses-keys](passing-read-error-loses-keys.md). What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** The same key was on a bad sector of every replica, and an atomic operation needed its value. Each replica waited for another to read it, and applied nothing later, for any of its shards.

**Cause, fix and cost** are those of [last-copy-given-up](last-copy-given-up.md): the key's operations wait on the disk, and the other keys go on. Replicas still wait, and lose nothing, if none can read thousands of such keys, or before an upgrade is finalized.

**Wrong guess.** Giving the key up after ten minutes. That lost it when the errors passed later, which is worse.

**Test.** `a_key_that_no_replica_can_ever_read_does_not_stop_the_others` failed before.

**Second reader.** See [last-copy-given-up](last-copy-given-up.md). Replicas that wait could still [lose the key](key-given-up-by-both.md), which is fixed.
