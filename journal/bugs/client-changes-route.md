# client-changes-route

**As it stands:** fixed.

**How it showed.** Throttling seeds 463, 475, 1419 and 2248 made at most three commits in three minutes.

**Cause.** The client took a stalled proxy for cut off after 60 ms. Its timeout doubled only if the proxy then answered within four timeouts, which a stall of 1.5 s never does. And each change of route dropped the request in flight.

**Fix.** The timeout doubles whenever the proxy turns out to be alive within four seconds more, unless a relay did better meanwhile: see [client-keeps-bad-link](client-keeps-bad-link.md). It halves every 20 s.
The oldest request goes on beside the one on the new route. So an answer about commits in doubt may be to an earlier request, and is now matched by the attempts that it named, not by their places.

**Test.** `a_client_of_starved_machines_does_not_keep_changing_its_route`. The suite's forty seeds had no stall that long with so short a run between.

**Cost.** None that was seen.

**Second reader.** A try that is left behind serves only the round of read versions, or the attempts in doubt, that it named. With the direct link and the relays cut, slowed, lossy and reset at random, a counter stayed exact on 60 seeds.
