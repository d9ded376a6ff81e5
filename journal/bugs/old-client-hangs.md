# old-client-hangs

**As it stands:** fixed.

**How it showed.** With the proxy's node two releases ahead of the client, and the others one, it got neither a commit nor a reason.

**Cause.** A refusal counted as a sign of life, so no relay took over. The client was told only when every node that gives views had refused it.

**Fix.** A proxy that refuses the client is cut off, so the client goes on through relays for as long as some take it. Transactions fail with `Refused` once no route is left and most of them refuse.
A read fails so once all owners of its shard have refused for a second. One refusal is not enough, since it may come from an address that another cluster now uses.

**Tests.** `a_client_that_was_forgotten_is_told_so_during_the_next_upgrade`, and `a_read_whose_owners_all_refuse_the_client_fails_with_the_reason`. The earlier story looked only at a cluster whose upgrade was complete.

**Cost.** None. The fix is in the client, so a client of 3cd6cf4 still waits.

**Second reader.** Played its story on the seeds 1 to 40, and checked that neither load nor a broken handshake counts as a refusal. Nothing was found.
