# waits-outlast-readdress

**As it stands:** fixed. At `readdress`, a running `changes` fell silent with no error. So did `replicated`, and a commit that waited for the standby.

**Found by** an independent record of clients' requests, which saw the command fall silent in three runs. A story of each long wait then showed the other two.

**Cause.** The commands read their cluster file only once, so they went on dialling the old addresses, where nobody was left to refuse them. And a wait for the standby watched only for news, of which a refused client gets none.

**Fix.** The commands follow their cluster file, as applications do. A wait for the standby ends once the cluster refuses the client, for a commit with an unknown outcome.

**Limit.** A client whose file still has only the old addresses cannot tell this from an outage, and waits.

**Tests.** `a_running_feed_ends_with_an_error_at_a_readdress`, and `every_long_wait_of_a_client_ends_at_a_readdress`, which also has a watch, a feed and a hold.
