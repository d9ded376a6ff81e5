# mapped-byte-limit

**As it stands:** fixed.

**How it showed.** With records of 1 MB and a target of 80,000 bytes, a batch had 128 MB.

**Cause.** The limit applied to the index alone, and the records' size was checked only after each 128 entries. The batch also conflicted on all that it had fetched.

**Fix.** A batch ends at the first row that reaches its limit. Eight lookups show how large records are, and later groups are sized by the room that is left. Each lookup stops at four times its share, unless the batch reaches it.
All is read as a snapshot, and the conflict ranges of the returned rows are added at the end.

**Cost.** One more round trip for a batch of over eight entries.

**Test.** `MappedRanges` in `test_futures.py`.

**The same kind, in plain ranges.** An end selector with an offset of a thousand read and conflicted on a thousand rows, whatever the limit. Now the page itself counts them. A selector that counts from elsewhere must still be resolved first.
