# inventory-outlives-restart

**As it stands:** fixed. Once the controller reports a new boot of a server, the distributor does not count that server's last inventory, and asks for another in its next turn.

**How it showed.** Simulator seed 6002121, with the mistake `write-off`. All running owners of a shard restarted with blank stores. Status said "unavailable", and then for most of a second "available, 2 copies".
In that second `force-recover` found nothing to do, so the operator left, and the shard stayed without a copy. No row was erased: the absent owner came back and kept its store.

**Cause.** The distributor asks only running servers for inventories, about once a second. A server that was down between two of those never failed to answer, so its old inventory counted again as soon as it was up.
The same inventory could have ended a move to a blank destination, or let the trim point advance past a store that was not mounted.

**Fix.** The roster remembers each server's boot. An answer is also dropped if the boot has changed while it was awaited.

**Not chosen.** To have the simulator's operator wait longer: status had known better a moment before, so this was no mere lag. To put the boot in the inventory: as exact, but it changes a message.

**Test.** `a_restarted_owner_is_not_counted_until_it_has_been_asked_again`, among the planner's tests.

**Left.** The distributor hears of a restart only with the controller's next answer, normally within 200 ms. Status is behind by that much.
