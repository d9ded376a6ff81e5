# snapshots-take-all-descriptors

**As it stands:** open. Readers of snapshots can use up the nodes' open files, which stops the cluster.

**Found by** an independent test of the promises, on 252a0406. It has no test in the suite yet.
