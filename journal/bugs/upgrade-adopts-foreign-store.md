# upgrade-adopts-foreign-store

**As it stands:** open. At the upgrade from protocol 9 or 10, a node takes any store without a header in its folder for its own, and may serve or erase it.

**Found by** a test of misplaced folders: three `live` folders that were swapped before the upgrade were adopted where they lay.

**Cause.** Those releases wrote no owner into a store. See [adoption](../store-identity.md#adoption).

**What can be fixed.** No node can tell such a store from its own: [foreign-store-served](foreign-store-served.md) has the proof. It need not erase one, though. Setting aside every adopted store that turns out outdated has not been tried.

**Test.** None shows the loss. `stores_without_headers_are_adopted_whenever_the_power_fails` has the adoption.
