# turns-slow-blind-writes

**As it stands:** fixed. A turn that keeps blind writes out of a range, and does not write it, is charged for them.

**How it showed.** In the simulator, five workers added to one counter. Beside a client that claimed it together with a key of its own, and wrote only its own, they went from 218 commits a second to 80.
A client that uses other keys must leave them 70% (A7), and one that keeps a line idle may have a sixth of the time (A8). Turns over all keys left them about 80%.

**Cause.** The fix of [wide-conflicts-starve-writers](wide-conflicts-starve-writers.md) refused a blind write of a whole reserved range in half of the time, whether or not the turn's holder ever wrote there. The writer's back-off added the rest.
Refused writers do not stand in line, so the holder was not charged for keeping it idle.

**Fix.** A range now stays closed for 50 ms only once it has been written during the turn. If it has not, the holder's client is charged for the turn, and for the 50 ms that a refused writer stays away (`serve_turn` in `resolver/turns.rs`).
That is the account which wasted turns use, by client and range, so new connections do not help. No message has changed.

**Test.** `endless_turns_at_a_key_leave_its_blind_writers_most_of_their_commits` failed before, and now keeps 90%. It has not been tried on real processes.

**Cost.** An honest turn that keeps a blind write out, and then loses elsewhere or writes nothing there, is charged too. After about twenty in quick succession its client backs off at that range, instead of taking turns.

**What it does not reach.** A client that really reads and writes the key in each turn cannot be told from an honest one. It and the blind writers then each have half of the time, as [wide-conflicts-starve-writers](wide-conflicts-starve-writers.md) intends.

**Second reader.** Found nothing wrong, by reading and by playing the stories of turns. The charge only withholds turns, and so can make no answer wrong. No new attack was written against it.
The test is as it was when it was expected to fail.
