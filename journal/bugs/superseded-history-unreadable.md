# superseded-history-unreadable

**As it stands:** open. A superseded history can be left with too few logs or stores for `history read-out` and `history choose`.

**Found by** the fix of [late-node-drops-its-commits](late-node-drops-its-commits.md), which left this case.

**Cause.** A node that joins before the forced recovery has ended cannot go back. It sets aside what it has beyond the branch point, and no command makes a history of what is set aside (X38). `salvage print` still reads those commits.

**Test.** `the_commits_of_a_superseded_history_whose_stores_have_left_are_read_from_its_logs` checks that way out. No fix has been tried, and no test demands one.
