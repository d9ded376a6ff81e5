# load-refuses-at-once

**As it stands:** fixed. `salvage load` waits up to five seconds for running nodes to finish with their stores, and only then refuses.

**Found by** `ledgerline-sim --mistake write-off --seed 88200086` at 6002e73c, one of 320 such seeds.

**Cause.** A node came back from eight seconds of isolation, and erased its store since it had no shard left. Status found no fault. A load 70 ms later was refused, since that node was "opening, replaying or rebuilding a store".

**Fix.** The load asks again while the only nodes in its way are running. What it demands before it goes on is unchanged, and so is the simulator's check.

**Test.** `a_load_waits_for_a_node_that_is_about_to_have_opened_its_store`.
