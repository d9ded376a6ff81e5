# restore-receipt-outlasts-rows

**As it stands:** fixed, before any release. A server copies no range as of a version before the last record that it saw with its assignment.

**Cause.** A server keeps the receipt of [ingested rows](../ingestion.md) when it drops their shard. One that was far behind could lose the shard and get it back before it came to the record.
If its source was as far behind, and had an old disk, the copy lacked the rows. The receipt then vouched for that copy, and the server answered reads without them.

**Test.** The story `a_receipt_does_not_vouch_for_a_later_copy_that_lacks_its_rows`, and the mutant `restore-receipt-outlasts-rows`.
