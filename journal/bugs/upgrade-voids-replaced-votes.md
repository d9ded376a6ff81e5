# upgrade-voids-replaced-votes

**As it stands:** open. During an upgrade, a coordinator whose disk was replaced under 252a0406 has no whole vote, so two failures can stop commits.

**Found by** an independent test of [the fix that caused it](replaced-node-votes-twice.md).

**Cause.** A controller of 252a0406 appoints no new epoch for a new disk, and still reports the full margin. It has no test in the suite.
