# log-copies-narrow-link

**As it stands:** open. On a narrow network, [copying a retired log](held-logs-not-copied.md) can cause a needless recovery, and on a very narrow one it never ends. No answer is wrong, and status tells of the missing copies.

**How it showed.** In the simulator, with four held commits of 9.5 MB and two logs destroyed. At 100 Mbit/s the team healed, but on 5 seeds of 16 a log of the current generation was replaced as too slow.
At 12 Mbit/s there were four recoveries in 150 s, and the team stayed short. We have not seen it on real nodes.

**Cause,** by reading. `FetchRun` sends a batch whole, over the connection that commits use too. `log/repair.rs` waits five seconds for it, and then asks for all of it again.

**What a fix needs.** A large batch must go in pieces, and only as many as meet no queue, as [shards do](copies-fill-narrow-link.md). A longer wait alone would leave the recoveries. Neither has been tried.

**Test.** `large_held_commits_are_copied_on_a_narrow_network` is expected to fail.
