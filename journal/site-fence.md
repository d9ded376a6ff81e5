# One primary, without clocks

**As it stands:** with a witness, a primary answers an application only after the standby or the witness has confirmed that it is not replaced. A site yields only to one that knows of all its failovers.

## The problem

An independent test showed 27 bugs of [the standby](standby.md). Following and plain switchovers held. Four bugs were one: the primary served on its own word, up to a limit in versions that a failover waited out.
Two more came from taking the higher epoch for the later one.

## The fence

| option | outcome |
|---|---|
| A limit in versions | As it was. Versions stand still in a freeze, and a link that heals raises the limit |
| A lease with an end in time, and a failover that names the last version that it may keep | Built, with stories and mutants, and never released. It adds no latency. But it assumes that clocks run within 25% of each other, which a suspended machine breaks, and its first rule for ending the witness's consent allowed two primaries |
| **A confirmation for every answer** | Chosen. It is the rule of read versions, one level up. A failover needs the witness's consent and then the standby's recovery, so the word of either is enough |

No cheaper rule exists without clocks: a primary that asks nobody cannot tell a freeze from no time at all.
The cost is a round trip to the nearer of the two, for each read version and each commit. The read version is fetched after its confirmation, and a commit's runs beside it, so neither lengthens the time in which a transaction can conflict.
A primary that the witness lets go on alone asks nobody. The limit remains, but only to bound what a failover drops.

A node's own transactions are exempt, so that a primary that is cut off still repairs its shards. Without TLS, trust cannot tell them from an application's, so the request says which it is.

The witness's consent never ends. After a failover that was allowed and then given up, the primary depends on its standby's confirmations, and cannot go on alone until the next switchover or attach.

## Which site yields

East hands over and takes the role back, and west fails over, each unknown to the other. Their records are the same whichever came first, so no rule on records can pick the later one.

| option | outcome |
|---|---|
| The higher epoch | As it was. It moves clients away from acknowledged commits |
| The later time of day | Rests on clocks |
| The site that was running when they met | Restarted nodes show their old record before they have heard anything, so it is a race |
| **Both stop, and an operator chooses** | Chosen. It loses nothing. The command carries the records between the sites if it reaches both, so it takes the loss of each site in turn |

A failover is named by its first version, which is already in the record. So no stored format changed.

## Two faults that were not listed

The work on the lease had fixed six wrong answers, of which the known issues named four. The other two both follow a rollback of all the primary's disks:
[remote-commit-not-at-standby](bugs/remote-commit-not-at-standby.md), and [paired-feed-misses-rollback](bugs/paired-feed-misses-rollback.md), in which a feed accepted a position of the lost history.
