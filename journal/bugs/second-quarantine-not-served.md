# second-quarantine-not-served

**As it stands:** fixed. It was found by reading, during the fix of [last-copy-given-up](last-copy-given-up.md), and then shown in the simulator.
The check that is described here has since been removed, with its mutant and its cost: [every quarantined store is served](second-stores-not-repaired.md).

**How it showed.** Nodes were rebuilding, and were given new shards meanwhile. Then their disks failed to read those shards for a moment. The shards stayed unavailable when the disks had healed. Their rows were in the folders `quarantine-2`.

**Cause.** A node serves only the first store that it has quarantined. That was taken to have all that the second has, which is not so for what came later.

**Fix.** A second store is quarantined for damage only once another server has read, from its live store, all that is assigned and that the first does not serve. Until then the node opens it again every few seconds, and holds the trim point.

**Wrong guess.** To report the waiting store as a disk error. With two such machines of three there were no read versions, so neither could ask the third. Two of 307 wide runs with read errors showed that.

**Test.** `shards_that_came_to_a_rebuilding_node_survive_read_errors_that_pass` failed before, on each of six seeds. The mutant is `disk-second-quarantine-unchecked`.

**Cost.** The second store answers nothing while the others read, which for much data takes long. If every replica of such a shard has lasting damage in its second store, they do not repair each other: the nodes stay `REBUILDING`, the logs grow, and the rows stay.

**Second reader.** The mutant fails that story. The last part of the cost is real, and became the bug [second-stores-not-repaired](second-stores-not-repaired.md).
By reading, two nodes cannot rely on each other here, since a store answers nothing while it asks. But a range counted as served if the first store held it, even where that could not read it.
So if both other replicas were gone as well, the only readable copy could still end in `quarantine-2`. That has since been shown, and fixed: [last-copy-in-second-quarantine](last-copy-in-second-quarantine.md).
