# unreadable-key-stops-replicas

**As it stands:** open. It is what is left of [bad-sector](bad-sector.md), and the price of the fix of [passing-read-error-loses-keys](passing-read-error-loses-keys.md). Nothing is lost.

**How it shows.** The same key is on a bad sector of every replica, and an atomic operation needs its value. Each replica waits for another to read it, and applies nothing later, for any of its shards.

**What was tried.** Giving the key up after ten minutes. That lost it when the errors passed later, which is worse.

**To try.** Go on with the other keys, and keep this one's operations until it can be read. Or a command by which an operator gives the key up.

**Test.** `a_key_that_no_replica_can_ever_read_does_not_stop_the_others` is expected to fail.
