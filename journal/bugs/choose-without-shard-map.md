# choose-without-shard-map

**As it stands:** fixed. `history choose` and `read-out` refuse a history whose answering nodes do not have its whole shard map between them.

**How it showed.** In seed 9002543, `history choose` stopped the history that served, for one that never could. Nothing was lost, since the other could be chosen again.

**Cause.** The plan asked for three machines and a log of each team. But [a late store rejoins](late-node-drops-its-commits.md) if it has nothing beyond the branch point, and all those with the map had.

**Fix.** A node's answer to `Survey` lists the parts of the map in its stores, except those that are set aside. A store that cannot say counts as having all of it, since a wrong refusal would lock an operator out of a history, and a wrong choice can be undone.

**What failed first.** To refuse while planning. That comes before the test of life, so if the map's only holder was frozen, the operator was not told that it still ran.
`a_history_is_neither_chosen_nor_read_out_while_one_of_its_nodes_is_frozen` caught that. The refusal is now `Plan::check_viable`, after that test and before the operator is asked.

**Test.** `a_history_without_its_shard_map_is_neither_chosen_nor_read_out`. The mutant is `lineage-chosen-without-map`.
