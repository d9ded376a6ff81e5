# transaction-spans-attach

**As it stands:** fixed. A transaction read at an empty cluster, which was then attached, and committed at the primary.

**Found by** an independent test of the standby, on real processes.

**How it showed.** An increment took a counter from 100 to 1.

**Cause.** A client that moves compared the versions and generations of two clusters that had shared no history.

**Fix.** Such a move ends every attempt that asked for its read version before it, with `TooOld`. A generation of any site counts as later than one of a cluster that was none. `attach` also takes the primary ten seconds past the new cluster before either role changes, which covers read versions that are passed by hand.

**Test.** `a_client_of_the_new_cluster_goes_on_at_the_primary_but_its_transactions_do_not`.

**Cost.** The primary's versions leap at an attach also if the new cluster's are up to ten seconds behind.
