# check-misses-headers

**As it stands:** fixed. `check` passed a running store whose two headers were both damaged, and its next start set it aside as unknown.

**Found by** an independent test of the operator's tools. With all three replicas damaged in turn, no row could be read after a restart.

**Cause.** `check_start_files` leaves out the headers, which the node writes and the engine does not know. Only a start mended one.

**Fix.** The node has the header in memory. Before each page of a digest, and once a minute, it reads both copies past the cache, and replaces a bad one (`Custody::mend_header`). If it cannot, the digest fails.
To simply write the header again would have raced with a move to quarantine, which changes it. So an intact copy is never changed, and goes before the one in memory.

**Cost.** Two small reads for each page of a digest, on the thread that also erases stores.

**Left.** A store that is set aside is not running, and its header is still mended only at a start.

**Tests.** `check_finds_or_mends_two_damaged_headers` was expected to fail. `each_kind_of_file_of_a_running_store_is_repaired_before_check_passes` fails with the programs of 252a0406.
