# set-aside-half-moved

**As it stands:** fixed. A node finishes moving any of its stores whose header names a free `kept-N`.

**How it showed.** Simulator seed 7100362, with the mistake `write-off`. The power went within a millisecond of "storage sets aside rows". The rows stayed on disk, but `salvage` did not list them.

**Cause.** A move writes the header first and renames the folder second. Between the two, the store looked like a person's copy, which is kept but never opened.
A move into quarantine does not have this gap, since a node's own store in the live place is taken whatever place its header names.

**Fix.** `Survey::mend` does the rename. A person's copy of a discarded `kept-N` is moved too. That is safe, since only an operator erases a store there.

**Test.** The test in `storage/survey.rs` checks which stores are moved. Only random seeds cut the power at that moment.

**The first fix left this,** by reading. If a disk error failed the rename and the node kept running, the store was reported as a copy until the next start, or for good if another store took its place.
Now a running node tries the rename again every second (`SetAside::finish_moves`), and gives that place to no other store.
`a_store_that_a_disk_error_has_left_half_moved_is_set_aside_without_a_restart` failed before.
