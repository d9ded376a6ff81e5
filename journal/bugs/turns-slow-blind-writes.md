# turns-slow-blind-writes

**As it stands:** open. A hostile client that keeps taking exclusive turns at a key can cost those who write it without reading nearly two thirds of their commits. No answer is wrong.

**How it showed.** In the simulator, five workers added to one counter. Beside a client that claimed it together with a key of its own, and wrote only its own, they went from 218 commits a second to 80.
A client that uses other keys must leave them 70% (A7), and one that keeps a line idle may have a sixth of the time (A8). Turns over all keys left them about 80%.

**Cause.** The fix of [wide-conflicts-starve-writers](wide-conflicts-starve-writers.md) refuses a blind write of a whole reserved range in half of the time, whether or not the turn's holder ever writes there. The writer's back-off adds the rest.
Refused writers do not stand in line, so the holder is not charged for keeping it idle.

**Why that fix stays.** Without it, ordinary blind writes left others as little as 1% of their commits. This takes a client that speaks the protocol itself and names the keys, and every writer passes in the other half of each 1.2 s.

**What a fix needs.** A turn would have to pay for the blind writes that it keeps out, and for the 50 ms after it, unless it writes that range. That has not been tried.

**Test.** `endless_turns_at_a_key_leave_its_blind_writers_most_of_their_commits` is expected to fail.
