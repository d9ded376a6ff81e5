# watch-herd

**As it stands:** fixed.

**How it showed.** 5,000 watches of one value of 20 kB took 0.7 cores in the client while nothing changed, and a second to fire.

**Cause.** Each sent its own copy of the value, which filled the server's share of memory for watches.

**Fix.** Watches of one key and value share a request (`client/src/cluster/watches.rs`), and a commit fetches each watched key once. The reply names a version. A watch that began after it
asks again, or it would be fired by a change that was undone before it was set.

**Tests.** `equal_watches_share_one_request_until_the_last_is_dropped` and `a_watch_is_not_fired_by_a_change_that_an_older_equal_watch_has_seen`.
