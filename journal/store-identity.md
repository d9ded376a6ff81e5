# Whose a store is

**As it stands.** A store says whose it is. Its folder has a checksummed header that names its cluster, its node, the founding whose history it has followed, and the folder in which the node has put it.
One pure function, `judge` in [`storage/header.rs`](../crates/storage/src/header.rs), decides from that what becomes of the store, before it is opened:

| the header | in `storage/live` | in another folder of `storage` |
|---|---|---|
| names this node, and its founding or an ancestor | served | the node's own, if the header names this very folder. Otherwise a person's copy, and kept aside |
| names another cluster, node or history | the node refuses to start | kept aside |
| is missing or damaged | moved to `unknown-N`, and kept aside | kept aside |

What is kept aside is reported, and never opened, served or erased. A store of an ancestor is then compared with [the branch point](foundings.md). If it is past that, it has either commits that a
forced recovery has dropped, and is quarantined, or it has gone on in the original of a clone, and is kept aside. Otherwise its header is changed to the node's founding, before any row of that founding goes in.
A store of the node's own founding is compared with the logs, since [two runs from the same disks](bugs/undone-run-served.md) share one.

Moving and erasing whole stores is the job of [`Custody`](../crates/engine/src/custody/mod.rs), which knows nothing of an engine's files. An engine that keeps a store in one folder gets it from `Folders`.

## The problem

A store held rows, a batch number and a version. Whose it was had to be inferred from files beside it, and each inference had a hole that a later review found:
[foreign-store-served](bugs/foreign-store-served.md), [copied-label-erases-store](bugs/copied-label-erases-store.md), [guessed-id-erases-store](bugs/guessed-id-erases-store.md),
[unopened-store-gets-new-id](bugs/unopened-store-gets-new-id.md), [bare-store-is-not-refused](bugs/bare-store-is-not-refused.md), [operators-copy-discarded](bugs/operators-copy-discarded.md) and
[unread-batch-passes-for-same](bugs/unread-batch-passes-for-same.md). At 7f152596 a node that was given another cluster's `live`, or its clone's `storage`, answered 5 to 13 of 30 reads with the other's value.

## Before and after

| question | at 7f152596 | now |
|---|---|---|
| Is this store the node's own? | the file `owner-…` beside it, with a second form for a guessed id | the header |
| What is the id of a node that has lost its identity? | the label, then an inquiry among the other nodes | the header, which the label must not contradict. The inquiry stays, since a store may have no header |
| Does a bare folder hold data? | opening every store, and disowning those that fail | whether there is a store |
| Is this folder a quarantined store or a person's copy? | its name | the header |
| Has the store followed anything since a forced recovery? | two files `inherited-…`, moved along with the quarantine, and a third rule for later stores | the header |
| Is its position in this history? | the logs at every start, with two rules for when they cannot tell | the header and the branch point. The logs for what earlier releases left, and for two runs of one founding |
| mechanisms | 11 | 4: the header, the branch point, adoption, and the logs |
| methods of `Engine` | 18 | 11 |
| lines, without tests | 540 | 1,100 |

The lines are those of `node/identity.rs`, `inherited.rs`, `rocks/folder.rs`, `check_labelled_id` and `find_stores` before, and of `node/identity.rs`, `storage/{header,survey,stores}.rs`, `rocks/slot.rs` and `custody/` after.
They have grown: a stored format, its migration and a trait that is apart from the engine cost more than the marker files did. What has shrunk is the number of places that decide. `judge` has 25 lines.

The label and the twin files stay, since they also say whose a log and a register are. So do the 16 bits of a `BootId`, which match a moved *log* with its place in a team.

## Adoption

Stores of 3cd6cf4 and 7f152596 have no header. At its first start a node writes one into each, unless a file `owner-…` names another node. The live store comes last, then the owner file is removed, and then the identity
and [the label](bugs/upgraded-twice.md) note that it is done. So a power cut leaves evidence that is judged alike at the next start. On a full disk the stores are served without a header, and it is tried again every second.

An adopted header names no founding, and the store is compared with the logs once more. One that they never bear out is [not erased](bugs/upgrade-adopts-foreign-store.md). If a recovery was ever forced there, the stores report no position until then.
So for the one recovery that follows the upgrade, they are no witnesses that the logs have gone back. Reading the `inherited-…` files would have closed that, at the price of keeping their rules.

Later, a store without a header has come from elsewhere, or has lost both copies of it. An operator can vouch for it with the file `storage/owner-this-node`. It is then adopted, and compared with the logs.

## Options that lost

- **The header in the engine's metadata.** It could not be read when the index is damaged, which is when a store is most easily taken for rubbish. And opening a store changes it.
- **The header as the name of an empty file.** No bad sector hides a name, and a rename takes no room. But a name has no format version. Two copies that are overwritten in place bear one bad sector, a torn write and a full disk.
- **A store's random id as its folder's name in quarantine.** The header would never change. But operators know `storage/quarantine`, and a copy could still not be told once the original is gone.
- **To refuse a live store without a header.** A node that has lost two small files would wait for an operator, where it can rebuild by itself.
- **To take a header that the disk does not give for damaged.** A passing error could then move all three replicas aside at once, as in [unread-identity-erases-store](bugs/unread-identity-erases-store.md). It is tried again instead.

## A wrong guess

That "the live store has a header" could stand for "this node has been upgraded". It cannot, since the case to catch is a live store that has been replaced by one without. The fact is in the identity.
