# release-of-named-hold-does-nothing

**As it stands:** fixed. `changes --hold NAME --release` succeeded without releasing anything.

**Found by** an independent test of the guides.

**How it showed.** With the name that `status` prints, `feed/my-indexer`, or with a typing mistake, it exited with 0, and the hold stayed.

**Cause.** The node added `feed/` again, and cleared that key without looking.

**Fix.** The command first asks whether the hold exists. If not, it tries the name without `feed/`, and then fails.

**Test.** `a_release_takes_the_name_that_status_prints_and_says_if_there_is_no_hold`.

**Cost.** A second release of one hold now fails. Until an upgrade from protocol 11 is finalized, the command behaves as before.
