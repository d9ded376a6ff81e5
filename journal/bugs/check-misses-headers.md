# check-misses-headers

**As it stands:** open. `check` passes a running store whose two headers are both damaged, and its next start sets it aside as unknown.

**Found by** an independent test of the operator's tools. With all three replicas damaged in turn, no row could be read after a restart.

**Cause.** `check_start_files` leaves out the headers, which the node writes and the engine does not know. Only a start mends one.

**A fix to try.** The node has its header in memory, and writing it again changes only a damaged copy. It could do so before each digest and scrub.

**Test.** `check_finds_or_mends_two_damaged_headers` is expected to fail.
