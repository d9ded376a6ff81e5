# approximate-size-misleads

**As it stands:** fixed. A loader that commits at an approximate size of 5 MB, half of the limit, got 2101.

**Found by** an independent test of the clients, against the source of FoundationDB 7.3.79.

**Cause.** A commit may also have only 200,000 mutations, and 206,000 short rows came to less than 5 MB.

**Fix.** Beyond 100,000 mutations or ranges, each adds 100 bytes to the approximate size, in Rust too. So it passes 10 MB before they are too many. The limits themselves are unchanged.

**Test.** `short_rows_commit_if_their_approximate_size_is_within_the_limit`.

**Cost.** Three counters in each attempt.
