# lone-map-holder-hangs-client

**As it stands:** fixed. A client that looked up the shard map while only one of its holders was up, and that one's disk hung, waited for good. No answer was wrong.

**How it showed.** On one seed in 420 of `a_controller_that_two_machines_cannot_dial_resigns_if_a_third_has_a_hung_disk`, when [another change](../silence-and-load.md) had drawn them anew. The cluster had recovered, and the client sent nothing.

**Cause.** A read with no other replica to ask had no deadline, and did not follow the view. Every other read of that client waited for the lookup.

**Fix.** A read of system keys begins again when their holders change.

**Test.** `a_client_does_not_wait_for_a_holder_of_the_map_that_hangs_once_the_others_are_back`.
