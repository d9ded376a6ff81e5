# power-cut-waits-for-one-machine

**As it stands:** a limit. After a power cut of all machines, one absent coordinator or log keeps the cluster down until `declare-lost`.

**Found by** an audit of the documents: the README said that a power cut needs no operator, without this exception.

**Why no system can prevent it, and allow for old disks.** Take a team of logs A, B, C and D, of which C stays off. In one run the last commit is on A, B and C, and A and B come back with disks from just before it. In the other it was never sent.

The running machines have the same disks in both, and no memory. To go on is right in the second, and silently loses an acknowledged commit in the first, although C still has it (W2, W3). So the cluster waits in both, for C or for an operator's word. The same holds for three of five coordinators.

A system that trusted every disk never to go back could go on.

**Test.** The scenario `truth`, and the stories of `power_cuts.rs`.
