# The record layer's rows

## A sync that reads nothing beside its page

**The problem.** A device's cursor must not outlive a `destroy` of its store, or of [one that encloses it](bugs/enclosing-destroy-keeps-cursors.md), even [where the reader may not see that one's mark](bugs/unseen-destroy-keeps-cursors.md).
eca5f8b1 paid for that with a reverse scan in each sync and a `Min` in each save. At 24,000 Quillbox saves a second in memory, storage's loops took 178 to 184 µs for each save with both, 171 to 172 without the scan, and 167 to 169 without the `Min` and the writer's conflict key too.

**As it stands.** The row "since" holds a version after which the store has not been destroyed. It is now the first key after the change log, so the scan of a sync that catches up brings it along.
A cursor is good if that version is no later than its own, or if the page begins with its own change. Only otherwise does the sync make the reverse scan and read the marks, in further round trips.

A bit in each record says that the row is no later than the record's stamp. A save of such a record does not write the row. So only new records pay, and each older release's record once.
The row that eca5f8b1 kept is still read where the marks are hidden.

| not taken | why |
|---|---|
| The store's birth in its header | A store need not have a header. A program that does not read it would pay a request, as before. And a versionstamp would make `header` fail after `create` |
| Beginning the scan at the cursor's version, so that a change there vouches | A batch has many changes at one version, and each sync would read them again. An edit of the last record removes the proof |
| Scanning on through the counters, to where the row was | Three or more rows for each sync, which atomic adds keep changing |
| No row at all | A tenant could not tell a destroyed store from one whose records have all been edited |

**What it costs.** A sync takes a second round trip if its page is full and lacks the cursor's own change, or if the store has had no save since the upgrade and the cursor is a `Cursor::through`. eca5f8b1 cannot read a record that has the bit.
