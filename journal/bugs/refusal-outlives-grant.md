# refusal-outlives-grant

**As it stands:** fixed. A running program that had been refused got error 6000 for up to 250 ms after `tenant set` had given it rights.

**Found by** an independent test of tenants at two sites. It showed in 5 of 16 transactions that began after `tenant set --reinstate` had exited.

**Cause.** The client kept the refusal until it next dialled, and failed every request by it meanwhile.

**Fix.** A request that meets a refusal waits until that is lifted, or is repeated to an attempt that began after the request. After a second without either, it fails as before.

**Cost.** A client that is refused learns so after its next dial, mostly within 250 ms, and not at once.

**Test.** `a_client_that_was_refused_is_served_as_soon_as_its_rights_are_confirmed`.
