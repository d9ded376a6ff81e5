# write-off-advice-stops-cluster

**As it stands:** fixed. `force-recover --give-up-parts` gives up a shard of which only parts are left, and no node has to stop.

**How it showed.** In `ledgerline-sim --mistake forced --seed 9100889`, a write-off never ended. `history choose` had left three nodes, and one had a part of a lost shard.
The operator stopped it, as the command advised. It was one of the three logs, and the history's only seed.

**Cause.** The command [leaves a shard alone](write-off-misses-middle.md) while a running node has a part, so the only way on was to hide that node. That rule dates from when a write-off erased rows.
Since [the gate](../erasing.md), a running node sets them aside, just as one that returns does.

**Fix.** With the option, such a shard goes to a node that has a part, if one can own shards. That node keeps what its live store has, and starts the rest empty. Other parts are set aside. The servers needed no change.
Without the option the shard is still left, since its parts can be read. It is also left while any node cannot say what it has, which may be all of it.

| option that lost | why |
|---|---|
| Advise adding machines first | It needs spare machines in an emergency, and the advice must foresee each use of the node: log, coordinator, seed, last copy of other shards |
| Give up parts by default | Rows that are being served could leave the cluster on a `--yes` that was meant for lost ones |

**Test.** `parts_of_a_shard_are_given_up_while_their_nodes_run_and_no_row_that_is_left_is_erased`, on three machines that each have another part. The mutant is `write-off-takes-parts-unasked`.
The simulator's operator follows the new advice.
