# hot-keys-at-two-resolvers

**As it stands:** fixed, in the client. An exclusive turn is taken at every resolver at which its transaction has lost. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** In the simulator, while we measured what a fix of [wide-conflicts-starve-writers](wide-conflicts-starve-writers.md) costs. Eight honest clients each changed one hot key, another, and both together.
With one resolver they made about 680 commits a second. With the keys at two resolvers they made 20 to 60, and 3 instead of 210 if each transaction thought for 5 ms. No answer was wrong.

**Cause,** by reading. A transaction took its turn only at the resolver where it had last lost, and then lost at the other. The first had recorded its write all the same, which spoilt the turns of others like it.
Those were the oldest, so they went first in both lines for ever, and those that wanted one key waited behind them.

**Fix.** `client/src/cluster/turns.rs` divides the ranges of an exclusive turn among their resolvers, and waits at each where it has lost, in the order of their keys. If one has no place for it, it backs off and goes on to the next. The read version is the latest of all those, and of an ordinary one, as before.
No message has changed.

**Test.** `hot_keys_at_two_resolvers_are_served_a_quarter_as_well_as_at_one` failed before. Those of one key now keep over 80% of what they get at one resolver, and those of both 38% or more. It has not been tried on real processes.

**Cost.** A transaction that has lost twice waits a round trip more for each further resolver at which it lost, and holds its earlier turns meanwhile, for which it is charged as for any slow turn.

**What it does not reach.** Older clients behave as before. A single range that spans two resolvers still has its turn only at the first.

**Second reader.** Found no deadlock: all clients ask in one order, a turn ends after a second, and a wait after four. The read version is never below an ordinary one.
At first the fix took a turn at *every* resolver with one of the ranges, and went without any if one refused. A client pays for a turn that it holds while it waits, so that was worse than before for a commoner load:

- Transactions that changed a hot key, and a key of their own at another resolver, fell from 631 commits in twelve seconds to 129.
  They are back at 631 (`a_key_that_nobody_else_wants_at_another_resolver_does_not_slow_a_hot_key`).
- With one of thirty keys instead of their own, the slowest took 3 to 7 s, where it had taken 0.2 s.
  It now takes about 0.5 s, and they make 3% fewer commits than before (`a_client_that_is_refused_turns_at_one_resolver_still_takes_them_at_another`).

Where one worker in five also thought for 0.15 s, those with thirty keys made 694 commits, against about 1,100 before the fix. Those with keys of their own made about 450 either way. All that is one seed each, but for the 3 to 7 s.

**A long tail,** found and fixed by another second reader. That last story allows the slowest transaction 2 s, and failed on about one seed in a hundred: 93 at de3fcf1, and 9 since slow turns have a fixed schedule. There were two causes.

- A conflict names only the first resolver at which it was lost. A transaction that was refused turns there kept losing at both, never asked the second, and doubled its back-off ten times. Now one that is refused also asks the next resolver.
- With ten keys instead of thirty, the slowest took 4 s on 8 seeds of 20. A first turn was asked of one resolver for all ranges, even those of others. Such a claim stands in several lines, and by reading it then lost its seniority, and waited until it gave up. Now each resolver is asked only for its own.

With ten keys the slowest now takes 0.4 to 0.9 s on seeds 1 to 10. With only the first change it took 4 s on 12 seeds of 20, and with only the second 1 to 3.6 s.
`a_transaction_that_loses_at_two_resolvers_soon_has_a_turn_at_the_second` plays that. The number of commits is the same or higher in the five loads tried. Both changes are in the client, and have not been tried on real processes.

**Another reader,** of those two changes, by reading only. Resolvers are still asked in key order, and a refusal gives up the earlier turns, so no two transactions wait for each other. Nothing was found.
