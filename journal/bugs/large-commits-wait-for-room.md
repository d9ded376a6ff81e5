# large-commits-wait-for-room

**As it stands:** open. With several proxies, a large commit can wait for other clients' proxies, and after 1.25 s is refused as overloaded. If three of those are slow, that lasts for as long as they are slow and have large commits.
If a node of the pipeline has under 200 MiB or so, one is enough. A refused commit has not happened, and clients retry it.

**How it showed.** It came with the fix of [payloads-pass-budget](payloads-pass-budget.md). The author saw the case of small nodes, and a second reader the other, in the simulator.

**Cause.** A payload that does not fit its proxy's own part of the room needs a loan, and keeps that while it travels to the logs. Each proxy may borrow a third of what is lent, and on the smallest nodes one payload takes it all.
The own part is 26 MB divided by the proxies on nodes of 2 GiB, and 8 MB so divided on small ones. Small commits mostly fit there. One that shares a payload with a large commit waits with it, and is refused with it.

Room is counted by proxy, and not by client. So one client with large commits at three proxies can have all the loans, where it should get two thirds. Others then wait their turn behind it.

**Why the fix stays.** Before it, one client's legal commits could take all the logs past their memory together, and under a container's limit have them killed.

**What a fix needs.** Three of the largest payloads do not fit in a node of 128 MiB, and on any node some number of slow proxies fills the room. So the sequencer would have to take back a loan whose payload makes little progress while others wait,
and have the logs drop its pieces. Or a slow proxy would lose its role, as [large-commit-slow-proxy](large-commit-slow-proxy.md) needs too. Neither has been tried.

**Tests.** `a_large_commit_does_not_wait_for_the_room_that_three_slow_proxies_have` and `on_the_smallest_nodes_a_large_commit_does_not_wait_for_one_slow_proxy` are expected to fail.
The slow proxies' payloads need six seconds or more, and the test allows one. No test shows what one client can take.
