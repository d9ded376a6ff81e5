# server-waits-under-restore-lock

**As it stands:** fixed. A server whose logs had lost an entry waited for a restore's end before it copied afresh.

**Found by** a review of backups.

**Cause.** It asked whether others serve its shards by reading them, which the lock refuses.

**Fix.** It asks for a checksum, which passes the lock.

**Test.** `a_server_gives_up_on_a_lost_entry_although_its_keys_are_locked`.
