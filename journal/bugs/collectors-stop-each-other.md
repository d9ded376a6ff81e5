# collectors-stop-each-other

**As it stands:** open. It is rare now, and nothing is lost. Freeing a little space ends it.

**How it showed.** `a_small_clear_frees_a_full_disk_that_several_stores_share` failed in 2 of 19 runs after the fixes of [collector-fills-disk](collector-fills-disk.md) and [small-clear-frees-nothing](small-clear-frees-nothing.md).

**Cause.** Each store must move values before it can free a file. Two that begin at once can each take the room that the other needs to finish.

**Tried.** Each store draws its own limit, keeps it for a whole file, and takes small steps: 1 failure in 234 runs. Steps of half that size did no better, with 2 in 217.

**Left to try.** Have the stores of one disk take turns, by a lock.

**Test.** The same one. Since this is a race, it reports a standstill and does not fail on it, so until the fix it would not notice if standstills became common again.
