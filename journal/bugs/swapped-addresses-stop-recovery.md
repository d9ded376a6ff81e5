# swapped-addresses-stop-recovery

**As it stands:** fixed. Commits did not resume after nodes came back with each other's IP addresses.

**Found by** an independent test of host names, on real processes. One node had another's old IP address, and some machines had the old DNS record.

**How it showed.** DNS was five seconds late after a crash or a power cut, and nothing committed in the 55 s that followed.

**Cause.** Nothing checked which node a connection had reached. The wrong node refused `Open`, and the controller tried again on the same connection, which so never fell idle.

**Fix.** [Only the node whose address was dialled can answer](../addressees.md).

**Test.** `commits_resume_after_a_power_cut_that_deals_the_addresses_anew`.

**Cost.** One small frame for each connection.
