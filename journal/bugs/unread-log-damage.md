# unread-log-damage

**As it stands:** fixed, as far as it can be. A log finds its own damage within a [bounded time](../../docs/runbooks.md#a-damaged-or-lost-log), stops counting as a copy, and mends it from its team.

**How it showed.** It is what was left of [survivable-counts-bad-logs](survivable-counts-bad-logs.md). With storage behind, bits flipped on two logs, status said 2, and the other two logs were destroyed.

**Cause.** Nothing read a log's disk but a subscriber that had fallen behind, and a damaged batch was never written again.

**Fix.** `log/scrub.rs` reads back every batch that is only on disk, round after round. At the first damage the log stops vouching for the whole stripe, since damage is seldom alone,
until a pass has found nothing new. `log/repair.rs` fetches the damaged batches. Reads go past the kernel's cache, which would otherwise answer every round but the first.

**Why some time must be left.** Take two runs that are the same up to some moment, at which a bit flips on a disk in one of them. Until that block is read, every process gets the same inputs in both, so status gives the same answer in both.
To be right in the second it would have to say 0 always. To read everything for each `status` does not help, since the bit may flip just behind the read. So only the time can be chosen, and it is paid for in reads.
It is seconds for what storage usually needs, and five minutes or more under a hold of gigabytes. Data is lost in that time only if a batch's three copies all go, which is one machine more than P1 allows.

**Options that lost.** To read the batches that are in memory too would keep an idle cluster's disks busy, and those are sound copies as long as the process lives. To count a log again as soon as the known damage is mended
is wrong whenever there is more. To mend a batch as often as it fails would fill a disk that takes writes and fails reads, so each is mended once in a boot.

**Tests.** `a_log_with_damage_that_nobody_has_read_does_not_count_as_a_copy` passes as it was written. `sim/src/staged/incidents/log_copies.rs` spoils a single sector of two logs, and then destroys the other two.
The mutants are `log-never-read-back` and `log-trusts-the-rest`. On ten real nodes, with 36 MB under a hold, a block was overwritten in two logs: status knew after 3.7 s. All four logs were then killed, two at a time, and the feed gave every row.

**Cost.** A log that keeps more than its cache holds reads 8 MB/s, and up to 64 MB/s under a large hold. What that does to throughput has not been measured. There is a new request, `FetchRun`, in protocol version 10,
so before `upgrade finalize` nothing is mended. No format has changed.

**Second reader.** Bad sectors, and reads that failed on a whole team at once, were mixed at random with [other faults](held-logs-not-copied.md). Every history healed, and no row was lost.
