# shrunk-values-fill-disk

**As it stands:** open. Commits can stay refused although half of each disk is garbage.

**Found by** an independent test of storage, on 252a0406. It has no test in the suite yet.
