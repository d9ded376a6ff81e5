# leftover-store

**As it stands:** fixed. A node refuses a folder that has a store and no identity files.

**How it showed.** One folder was erased by `rm FOLDER/*`, which leaves `storage`. The new cluster said that batches had been lost, and never started.

**Cause.** A folder without an identity got a new one, whatever else it held.

**Fix.** Loading the identity first asks the engine whether it has a store that would answer reads. Quarantine would not do, since a store there goes on answering.

**Wrong guess.** To refuse identity files that are there but both damaged, too. Seed 95 of the simulator showed that such a node heals by itself, as a new one, so it still starts.
And to refuse a store that cannot be opened at all: it answers nothing, and about one seed in a hundred left a node down for it.

**Tests.** `a_store_without_its_identity_is_refused`, which failed before. The simulator erases and restores only whole disks.

**Cost.** None.

**Second reader.** What the fix left was [leftover-files](leftover-files.md).
