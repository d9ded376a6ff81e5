# The record layer's rows

**As it stands:** a sync reads its proof that the store has lasted in the scan of its page. A build renews entries without a change in the log. Totals are shares that records list among their entries.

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

## Building an index without a change

**The problem.** `reindex` saved each outdated record again, so [every device synced it again](bugs/reindex-resyncs.md). Its cursor also died with its process.

**As it stands.** A renewal rewrites the record's first row with its old stamp and revision, and the parts that hold its list. `build_indexes` follows the change log, which renewals leave alone, and keeps its place in one row.
That row is only a hint, and the counters still decide.

A client's comparison of an index without a version had relied on the change log to show every altered entry. So each renewal changes a counter for each index that it alters, which queries read with the others. Mutant: `layers-renewal-unnoticed`.

| not taken | why |
|---|---|
| Ranges of ids that builders halve and share, as in [the unlanded work](unlanded-work.md) | Several processes could share a build. But one older save meant another pass over all records, and it had twice the code |
| One counter of renewals for the store | A build of one index would restart the comparisons of all others at each step |
| Adding 1 to that counter | A client that had seen its own renewal, which then did not commit, would take another's for it |

## A few saves by the previous release

**The problem.** One such save [stopped all queries](bugs/one-older-save-stops-queries.md) of a new index, until somebody built it again.

**As it stands.** The counters say how many records lack the index. If that is at most 50, the query finds them in the change log, newest first, and corrects its rows and totals by what they call for.
It answers only when it has read exactly that many, so the client's memory of the search cannot make an answer wrong. A query then takes two more round trips.

| not taken | why |
|---|---|
| A bound on the search | Queries would work just after a deployment, and begin to fail in new processes days later |
| A row for each record under its release's versions | The search would be one scan, but each record would have one more row for good |
| Having the older release list what it saves | For a new record it would first have to read which versions the store has |

## Totals

A record lists its share of each total among its index entries, so the rules for releases side by side, for builds and for `audit` needed no second version. A count and a sum share one 16-byte atomic add, and `CompareAndClear` removes the row at zero.
An aggregate index is declared, and keeps ordinary entries too: otherwise `total` on a plain index, or `entries` on one of totals alone, would silently give nothing. Becoming unique or aggregate flips a bit of the stored version, since nobody would remember to raise it.

## Feeds of records

`RecordFeed` gathers a stretch's sets in a map, and gives a record for each change-log row that is left in it. That also serves restores, whose rows come in any order, and passes over renewals. It has no old values: the logs have none, and writers would pay to store them.
The reader says how deep the stores lie, since a key alone does not show where a prefix ends.

## Purging tombstones

**The problem.** After 20,000 deletes, a new device's first sync had 20,000 tombstones, and a store with expiry grew for ever. A horizon alone does not do: a device between two pages of its first sync has a cursor older than any horizon, and its arguments do not say when it began.

**As it stands.** They need not. The horizon's row also has the version that last moved it. A device that has synced since then was let through then, so by induction it began afterwards. The row lies just after the change log, so a sync that catches up reads it for nothing.
A full page costs one more read, after it. Versions leap, so they cannot measure age: each purge notes a time with a version, and the next that comes `keep` later purges up to that.

| not taken | why |
|---|---|
| The version at which a first sync began, in the cursor | Programs store a cursor's two fields, and `changes_since` has no room for a third |
| Moving the horizon once, to the version that the purge will reach | Every idle device would sync afresh, though it has missed nothing. Now only a first sync that overlaps the purge does |
| Purging by default | A device of a released program that pages by its cursor alone cannot be told from one that has been away |
| Taking purged revisions off the counter of changes | Followers watch it, and a program may use it to tell whether anything has changed |

`RecordFeed` found records by their changes, and so would have missed a delete that was purged within one stretch. Mutants: `layers-purge-keeps-cursors`, `layers-purge-ignores-saves`, `layers-feed-misses-purged-delete`.

## Costs

Quillbox's save has 13.5 mutations, for 14.3 at eca5f8b1, and its sync one read fewer (`quillbox_has_the_shape_of_the_job`, and `a_sync_that_catches_up_takes_one_read_and_an_edit_writes_no_row_since`).
Its CPU has not been compared: on the machine that we had, like runs differed by half.

`ledgerline-bench layers --nodes 3 --round-trip 0`, in memory, on that overloaded machine, in one run. It shows only that nothing grows with the size.

| µs for each | 1,000 | 10,000 | 100,000 |
|---|---|---|---|
| save, 100 at once | 85 | 40 | 32 |
| the same, unique | 113 | 37 | 57 |
| the same, with totals and a feed | 332 | 65 | 55 |
| save and load, up to 10,000 in one transaction | 75 | 67 | 115 |
| entry, in pages of 100 | 27 | 15 | 7 |
| call of `total` | 212 | 193 | 176 |
| record that `next_changes` gives | 8 | 7 | 9 |
| record of a build | 49 | 21 | 50 |
| build after one older save | 3,978 | 2,097 | 2,966 |
| expired record | 46 | 21 | 55 |
| job pushed, in a queue of a tenth of the size | 115 | 20 | 93 |
| job taken and acknowledged, by 16 workers | 473 | 311 | 674 |
| the same, 25 at once | 185 | 53 | 78 |
| kB uploaded | 24 | 8 | 10 |
| kB downloaded | 1.8 | 0.8 | 1.1 |
