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

`ledgerline-bench layers --nodes 3 --round-trip 0 --unpinned` and `scripts/measure-wheel`, in turn, in memory, at a load average of 90 on 32 cores. Each cell has two runs.
They show only that nothing grows with the size, and that Python is level with Rust but for single jobs and following a store, which take it two to three times as long. At 1,000 the figures are mostly warming up.

| µs for each | Rust: 1,000 | 10,000 | 100,000 | Python: 1,000 | 10,000 | 100,000 |
|---|---|---|---|---|---|---|
| save, 100 at once | 107 / 103 | 115 / 88 | 77 / 57 | 70 / 114 | 63 / 63 | 73 / 58 |
| the same, unique | 114 / 114 | 110 / 111 | 136 / 85 | 100 / 154 | 68 / 60 | 99 / 90 |
| the same, with totals and a feed | 335 / 326 | 68 / 84 | 77 / 87 | 89 / 64 | 89 / 74 | 79 / 93 |
| save and load, up to 10,000 in one transaction (Python by `save_all`) | 103 / 168 | 101 / 147 | 73 / 144 | 94 / 64 | 55 / 109 | 53 / 110 |
| entry, in pages of 100 | 84 / 53 | 28 / 25 | 4 / 6 | 3 / 14 | 12 / 24 | 5 / 4 |
| call of `total` | 958 / 464 | 112 / 322 | 248 / 265 | 561 / 736 | 297 / 532 | 156 / 197 |
| record that `next_changes` gives | 34 / 15 | 5 / 7 | 9 / 14 | 33 / 30 | 11 / 13 | 23 / 34 |
| record of a build | 110 / 53 | 22 / 25 | 46 / 55 | 42 / 57 | 50 / 40 | 37 / 35 |
| build after one older save | 17,910 / 7,573 | 2,050 / 2,573 | 8,953 / 4,528 | 7,077 / 16,675 | 3,910 / 4,619 | 8,133 / 2,552 |
| expired record | 128 / 56 | 24 / 34 | 65 / 62 | 76 / 88 | 39 / 40 | 43 / 43 |
| job pushed, in a queue of a tenth of the size | 171 / 116 | 20 / 43 | 34 / 135 | 35 / 92 | 39 / 48 | 39 / 66 |
| job taken and acknowledged, by 16 workers | 1,225 / 1,094 | 535 / 633 | 743 / 692 | 1,750 / 2,393 | 1,232 / 1,282 | 1,152 / 1,227 |
| the same, 25 at once | 412 / 370 | 274 / 134 | 95 / 94 | 475 / 438 | 175 / 203 | 107 / 154 |
| kB uploaded | 54 / 46 | 25 / 17 | 12 / 11 | 16 / 20 | 18 / 11 | 10 / 12 |
| kB downloaded | 7 / 3 | 2 / 3 | 3 / 3 | 3 / 11 | 8 / 6 | 4 / 5 |

Three changes came of timing odd inputs from Python on that machine, in one or two runs each:

| change | before | after |
|---|---|---|
| A purge, which takes 8, 7 and 11 µs for each of 1,000, 20,000 and 100,000 tombstones | A first sync took 30, 315 and 3,383 ms | 0.6, 1.6 and 25 ms, just after it |
| A claim reads only as far as the run that it has drawn | 94 µs of the client's CPU for each of 9,000 jobs, claimed 100 at a time | 50 and 52 |
| A sweep removes a page of uploads at once | 3,056 µs for each of 300 | 39 and 80 |
