# salvage-loads-nothing

**As it stands:** fixed. `salvage load` could succeed and load nothing of the last copy, which a `discard` then erased.

**Found by** one of 12,800 fresh seeds on eca5f8b1: 516223509397564.

**Cause.** A load reads a newer store in place of the named one, unless a write-off lies between the two. It judged both by each store's durable position. But a store that meets a write-off seals those rows and follows the logs on,
so its position says nothing of them. Two kinds of store were thus read in place of the last copy:

- **That of a later write-off,** if both had followed the logs past it.
- **That of the shard's new owner,** in the seed. Its empty range dates from the version just before the write-off. A batch had that very version, the store was synced there, and the node restarted.
  The manifest then no longer said that the range was a fresh one, so the node set it aside as old rows.

**Fix.** A store that is set aside tells the version of each range, or that it is sealed. Another is read in its place only if both certainly lie between the same two write-offs, and only where it has rows (`client/src/admin/salvage/newest_stores.rs`).
Any other store that may be newer only keeps out the keys for which it has other values. No format has changed, so this holds for the stores of every release.

| not taken | why |
|---|---|
| Recording which write-off has sealed a range | Stores that are set aside already lack it, so the rule above would be needed as well |
| Keeping the new owner from setting its empty range aside | A last copy that has caught up ahead of its stream can have the same version. To keep too much is the safe mistake |
| Never reading another store | Loading the older of two would bring back rows that the newer knows to be deleted |

**Cost.** Where all rows of a range were deleted between two stores, loading the older brings them back, as the command warns.
After two write-offs of one range, two sealed stores may each take the other for the later. The keys for which they differ then wait until the operator has discarded one.

**Tests.** `a_store_of_a_later_write_off_is_not_read_in_place_of_one_that_has_followed_the_logs_past_it` and `a_store_without_rows_is_not_read_in_place_of_an_older_one` failed before.
The mutants are `salvage-trusts-sealed-position` and `salvage-reads-empty-store`.
