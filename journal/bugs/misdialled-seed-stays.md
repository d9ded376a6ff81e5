# misdialled-seed-stays

**As it stands:** fixed. A new node whose seeds' names led to itself for a moment never joined.

**Found by** the simulator, in its first sweep with stale names.

**How it showed.** Two seeds were gone, and the records of the others were stale when a new node started. A minute after they had expired, it had still not joined.

**Cause.** A seed may be an alias, so its connection names no [addressee](../addressees.md). The node kept asking itself for the controller, so the connection never fell idle, and the name was never looked up again.

**Fix.** A node tells a caller that has dialled it as a seed under another address. That connection takes new requests for four seconds, and later ones dial afresh. Its open calls and streams go on.

**Test.** `a_new_node_whose_seeds_have_led_to_itself_joins_once_the_records_expire`, and the mutant `addressee-alias-kept`.

**Cost.** Whoever keeps calling through an alias, as a standby may, dials it every four seconds.
