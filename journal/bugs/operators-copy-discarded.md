# operators-copy-discarded

**As it stands:** fixed. It deleted a copy that the guide has an operator make, if that was made beside the original.

**How it showed.** It was found by reading. A folder `storage/quarantine.bak` was deleted with `storage/quarantine`, as after a write-off, when it has the last of some rows.

**Cause.** The engine took every folder whose name begins with `quarantine` or `set-aside-` for its own.

**Fix.** It takes only those with no suffix, or with a dot or a hyphen and a number below 65,536 (`rocks/folder.rs`).

**Test.** `an_operators_copy_of_a_quarantined_store_is_not_discarded_with_it` failed before.

**Cost.** None.

**What it does not reach.** A copy that is named as the engine would name it, such as `quarantine.2`. The guide says to copy to elsewhere.

**Second reader,** by reading, and by running the engine's tests: nothing found.
