# wrong-machine-blamed

**As it stands:** fixed, for machines that come back and for a lossy one.

**How it showed.** When two machines came back, a third had "a broken link" for a moment. And with 3% loss on one machine, 5 seeds of 100 blamed the sound end of a link, gave
the lossy machine its roles back before its verdict, or left it unnamed while it was silent.

**Cause.** Reports of links that broke with a node's absence counted again as soon as it was up, so the last node to renew its reports seemed to have two broken links.
And a few losses in a row are a silence, which is judged seconds before packet loss can be.

**Fix.** For 3 s after a node's return, only its own probes count. They test both directions. Nodes also report on how many links they have lately lost a packet (from cluster version 10).
The end with more is blamed first, and a node that comes back from a silence stays on probation for up to 10 s while it has three. A lossy node keeps its problem through a short silence.

The story also failed now and then, before and after, because the verdict on a lossy log took over its 5 s: a log dials nobody but by probes. Under load those are now 12 ms apart, and were 25.

**Tests.** `no_third_machine_is_blamed_when_two_come_back` failed before. `a_lossy_machine_loses_its_roles_once_and_status_names_it` is unchanged. Other stories count recoveries only on the way back.

**Cost.** One field in heartbeats. Twice the probes under load, in clusters with fewer than 40 role holders.

**Found by a second reader.** Of the seeds 41 to 60, the lossy machine's story failed on 53, by [sound-log-blamed](sound-log-blamed.md). The other story passes them all.
