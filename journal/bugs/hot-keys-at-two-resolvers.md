# hot-keys-at-two-resolvers

**As it stands:** fixed, in the client. An exclusive turn is taken at every resolver that has one of its ranges.

**How it showed.** In the simulator, while we measured what a fix of [wide-conflicts-starve-writers](wide-conflicts-starve-writers.md) costs. Eight honest clients each changed one hot key, another, and both together.
With one resolver they made about 680 commits a second. With the keys at two resolvers they made 20 to 60, and 3 instead of 210 if each transaction thought for 5 ms. No answer was wrong.

**Cause,** by reading. A transaction took its turn only at the resolver where it had last lost, and then lost at the other. The first had recorded its write all the same, which spoilt the turns of others like it.
Those were the oldest, so they went first in both lines for ever, and those that wanted one key waited behind them.

**Fix.** `client/src/cluster/turns.rs` divides the ranges of an exclusive turn among their resolvers, and waits at each in the order of their keys. The read version is the latest of all those, and of an ordinary one, as before.
No message has changed.

**Test.** `hot_keys_at_two_resolvers_are_served_a_quarter_as_well_as_at_one` failed before. Those of one key now keep over 80% of what they get at one resolver, and those of both 38% or more. It has not been tried on real processes.

**Cost.** A transaction that has lost twice waits a round trip more for each further resolver, and holds its earlier turns meanwhile, for which it is charged as for any slow turn.

**What it does not reach.** Older clients behave as before. A single range that spans two resolvers still has its turn only at the first.
