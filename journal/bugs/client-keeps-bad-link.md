# client-keeps-bad-link

**As it stands:** fixed.

**How it showed.** On real processes, after the link had flapped, a cut stopped a client for 4 s, and a link that passed 8 kB/s for 12 s.

**Cause.** One timeout decided both where new requests go and when commits in flight are given up. It had to grow for the second, and grew at each short outage. Any byte counted as a sign of life, and the client went back with the first pong.

**Fix.** The two are apart now (`cluster/links.rs`). New requests avoid a link on which a ping takes over 350 ms, whatever else arrives. That limit is fixed, since nothing in flight is lost by it.
The other timeout does not grow if a relay answered while the link was silent, because that shows the link to be at fault. Such a link is avoided for 1 s after its second fault, doubling to 16 s, but only while relays keep answering.

On real processes, once each, the longest gap was 0.11 s for the cut after flapping, 0.12 s and 0.37 s for the trickle, and 0.49 s with 35% of packets lost.

**Tests.** `incidents::client_routes`. Two of its three stories failed before. The simulator's faults on a client's links were judged only by the ten seconds, and none flapped first.

**Cost.** A client whose link has hiccuped twice in a minute takes the extra hop for up to 16 s. One whose proxy answers slowly pings it up to four times a second, even while answers flow.

**Second reader.** The stories pass on the seeds 1 to 40. Large commits over slow links showed an older bug: [large-commit-narrow-network](large-commit-narrow-network.md).
