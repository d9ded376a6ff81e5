# survivable-counts-bad-logs

**As it stands:** fixed. `host/src/redundancy.rs` alone decides what counts as a copy, for `failures_survivable`, `vital_zones` and `safe_to_remove`.

**How it showed.** With storage behind, a retired log's disk failed, or two logs found damaged batches. Status said that two more machines could be lost, and losing two lost commits.
The same went for commits that only a hold still needed: their logs could be lost one by one, with status back at 2 after each.

**Cause.** A log counted if its boot was up. Damage that a read found went only into a line of the node's log. Holds were not looked at.

**Fix.** A log does not count if its node has a bad disk or a broken link. Each log notes what it has written (`log/coverage.rs`), so a read that fails tells damage from a skipped batch,
and it reports the last batch that it lacks. It is no copy until that is trimmed. The distributor reports the oldest hold, and the retired logs above it count as needed.

**An option that lost.** To count no restarted log for a hold, as for storage, is simpler. But then one reader that is away would hold up a restart in turn for an hour. So for held commits a restarted log counts if it has found
every batch of its stripe on its disk.

**Tests.** In `sim/src/staged/incidents/margins.rs`: `a_retired_log_whose_disk_has_failed_does_not_count_as_a_copy`, `a_log_that_has_found_damage_does_not_count_as_a_copy` and
`a_held_commit_survives_the_failures_that_status_calls_survivable`. Storms had missed it because they count a machine as damaged while its disk is corrupt, whatever status says.

**Cost.** Two fields in protocol version 10. After a read error, even a passing one, the count is lower until the log has read back what it keeps.
If a log of held commits is gone, the count is lower until [they are copied again](held-logs-not-copied.md).

**Found by a second reader.** The fix brought [degraded-under-a-hold](degraded-under-a-hold.md), and uncovered [idle-versions-lag](idle-versions-lag.md). What was left got names: [unread-log-damage](unread-log-damage.md) and [old-nodes-counted](old-nodes-counted.md).
