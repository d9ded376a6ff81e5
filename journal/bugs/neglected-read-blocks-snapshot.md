# neglected-read-blocks-snapshot

**As it stands:** fixed. One read of a snapshot that was polled once and kept made all others hang.

**Found by** an independent test of clients and layers.

**How it showed.** A read in another transaction at that snapshot never ended.

**Cause.** The search for copies held a lock across its requests.

**Fix.** Other reads leave a search to the one that began it for a quarter of a second, and then one of them searches too.

**Test.** `a_neglected_read_of_a_snapshot_holds_up_no_other`.

**Cost.** Reads that wait look up to 50 ms late.
