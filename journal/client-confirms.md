# A read version in one round trip

**As it stands:** a client that has had a read version in the last 100 ms asks three logs whether the generation is unsealed, while it asks the proxy.
The proxy then answers without a round. It invites clients to that only while it shares the sequencer's node, and the cluster has CPU to spare.

**The problem.** At 15,000 saves a second, 4.1 ms of a save's 9.0 went to its read version: the client's round, a trip to the proxy, the proxy's round, and a trip to the logs.
Even at 2,000 a second a save took 7.6 ms, so no cheaper round could have reached 6.5.

**Why it is safe.** The rule is as before: a generation's watermark, and the word of three logs of one team, both from after the transaction asked. The proxy already asked for both at once, and the model check lets them come in any order.
Only who collects them changes. The proxy leaves out its own confirmation only if the request names its very generation, and says so in the answer.
The mutant `read-client-unconfirmed` has the client use such an answer without the logs' word.

**The gain, alone.** 16 nodes at 1 ms, in memory, on top of ee025381. One cluster had the invitations switched between steps of 4 s, one step each.

| saves a second | who asks the logs | version, ms | save p50 | sync p50 | server cores | client cores |
|---|---|---|---|---|---|---|
| 2,000 | the proxy | 3.45 | 7.65 | 4.47 | 3.93 | 2.12 |
| | the client | 1.81 | 5.41 | 2.76 | 3.92 | 2.30 |
| 15,000 | the proxy | 4.09 | 9.01 | 5.15 | 6.22 | 5.31 |
| | the client | 2.27 | 7.33 | 3.45 | 6.84 | 5.62 |

It costs six messages for each of a client's rounds, where the proxy's four requests ride with its payloads. So invitations end with many clients, and at saturation.

**Two wrong guesses.** Invitations first ended at 80% load. But that load is the front's, which they do not change, and it is there at 15,000 a second already.
And a client first waited for the proxy's answer before it judged the logs late. Behind a large commit on a narrow network, it then went through the front's queue twice.
In about 1,700 seeds of that story, two small commits passed its limit of 2 s, against none in 1,800 before. Now the logs have a time limit of their own.

That was not enough: seed 975 of the story then waited for 2.3 s. So the proxy now invites nobody while its own last confirmation took 10 ms or more, and confirms the version of every reader that it does not invite.
We did not trace that seed. Over 2,400 seeds, the longest waits fell from 2.30, 1.94, 1.82 and 1.54 s to 1.50, 1.43, 1.43 and 1.38. Ending invitations whenever the proxy was sending much changed nothing.
The main job has not been timed since, and this rule may end invitations sooner near the top rate.

**Not built.** With the sequencer as a fifth member of the quorum, two logs would do. But a recovery would then have to seal three of the five.

## Review

Somebody who had not written it read the code for a stale read version, and found none.

| suspicion | why it fails |
|---|---|
| A confirmation from before the transaction, or shared between rounds | Each round asks the logs after it has closed, and keeps their replies to itself |
| A proxy of another generation answers, by a hedge, a retry or a relay | It leaves out its own confirmation only if both the ordinal and the attempt are its own |
| Logs of mixed teams or generations | The three peers and the generation are taken under one lock. Only retired teams get new members |
| A log that has restarted, perhaps with an old disk | It loads every stripe as sealed |
| A forced recovery, or a clone | A client names its founding as a proxy does, and a stopped node answers neither |
| Early reads | A version and its proof come in one answer, and the fallback replaces both |

Each of 30 random seeds took this path, and 23 took the fallback. The model check has no proxy: its reader collects the watermark and the confirmations in any order, which covers both ways.
