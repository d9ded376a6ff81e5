# dead-machine-counted

**As it stands:** open. Some delay cannot be avoided, but it need not grow with the failure timeout.

**How it showed.** In wide seed 89, status still said 2 when two machines had been gone for 2.3 s. The run took it at its word and destroyed a third, and a shard lost all its copies.

**Cause.** A node counts until the controller takes it for down, which waits for the failure timeout. That grows to 3 s after stalls. On five machines the margin then fell after 2 to 4 s, by the machine's roles, against 1.4 s otherwise.

**To try.** In `redundancy.rs`, leave out a node whose heartbeat is overdue by the configured timeout, whatever that has grown to. No fix has been tried.

**Test.** `a_silent_machine_does_not_count_although_the_timeout_has_grown` is expected to fail. Wide runs do not believe status in this state (`is_slow_to_notice`), and a fix should remove that exception.
