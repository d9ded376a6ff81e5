# retired-coordinators-revive

**As it stands:** open. After a power cut, four retired machines and one old disk can revive an old cluster, which serves stale reads and takes writes.

**Found by** an independent test of the core, on real processes.

**Cause.** Two members of the replaced epoch were erased on purpose, so one old disk removes the last trace of its successor.

**Attempt.** [A patch](../patches/retired-coordinators-revive.patch) for 952b458e stops the revived cluster once it meets its successors, and has the tests. One of its stories fails, probably since a new client believes a stray seed's first view.
