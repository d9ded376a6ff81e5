# superseded-seeds-hide-history

**As it stands:** fixed. If the seeds offer no history to join, `force-recover`, `readdress` and `status` look for the one in service as `history list` does.

**How it showed.** A forced history lost its quorum, and the only seeds that answered were superseded. `force-recover` said that it was not needed, although it was given the history's nodes.
`status` advised `init`. While the forced history ran, it advised starting nodes that it then said were running.

**Cause.** The commands asked only the seeds for status. The command line also took generation 0, which a stopped node reports, for a cluster that was never founded.

**Fix.** The two commands join the one history in service that a survey finds, with its nodes as further seeds. `status` still reports what the seeds say, since that is what a new client gets, and names those nodes.
Only a node that belongs to no founding advises `init`.

**Tests.** `a_history_is_found_and_forced_although_all_seeds_are_superseded`, on real processes.

**Cost.** One survey, and only when no seed can be joined.
