# turn-over-any-range

**As it stands:** fixed. An exclusive turn reserves only its own keys, and every turn is charged for its whole lines.

**How it showed.** A claim that waited elsewhere began a wide line. A second joined it with one fresh key, and was called at once. Users went from 998 commits a second to none.

**Cause.** The turn reserved the whole line, but was charged only for the key that it had asked for, which was never the same.

**Fix.** `Lines::is_reserved` goes by the holder's own ranges. Losers still wait in its lines, so its credit is checked and charged for those too (`Place::held_with`).
Charging alone would let an attacker widen the turns of honest clients.

**Tests.** `turns_in_a_wide_line_take_a_sixth_of_the_time_at_most` failed before, and now has 998 and then 1,000 commits a second. There is a unit test in `resolver/lines.rs`.
In the earlier stories a turn always began its own line.

**Cost.** A client with slow turns inside a wide line loses its turns in all of that line for a while, and backs off instead.

**A sibling.** A claim that was first in one line while it waited in another was not charged: [turn-idles-hot-key](turn-idles-hot-key.md).

**Second reader.** Read the fix, and ran its tests on real processes again, on a loaded machine. Nothing was found. No variation was tried.
