# every-node-starved

**As it stands:** open. If every node gets a processor only once in a second or two, nothing commits until that ends. No data is lost, and commits resume at once when it does.

**How it showed.** The scenario `famine` of `scripts/check-promises` runs five nodes at the lowest priority, beside four busy loops for each core. No client commits for 30 s or more, which breaks promise G8.
With one loop for each core, they do. It was first counted as part of [crowded-machine](crowded-machine.md).

**Cause.** It is not failure detection. In a run on two cores the timeout grew to 3 s, and there was no election and no recovery. By status, each node got about 4 ms of processor a second, and stalled for 1.1 to 2.1 s.
Every message waits for its receiver's next turn, so a transaction takes longer than the five seconds that it may. Storage also fell behind: 155 attempts ended with `process_behind`.
We did not measure how much of the gap is due to each.

**What was tried.** Back-off of retries, and a client that keeps its request when it changes route, did not end it. The cure for crowds does not apply, since five nodes already have the fewest roles.
It would take a longer window or fewer hops for each transaction, and we tried neither.

**Test.** `commits_go_on_when_every_node_runs_only_once_in_a_second_or_two`, in `staged/incidents/crowds.rs`, is expected to fail.

**The stated minimum.** [The guide](../../docs/operations.md) asks for a tenth of a core for each node. With that, five real nodes went on committing, with no recovery and a longest gap of 0.61 s (`starved count=5 share=0.1 seconds=20`, one run). We have not tried a hundred on that share.

**Three of 2,000 wide seeds at f7c7f3d5** failed in the same way: 910200458, 910200671 and 910200782. In each, one poll in 500 stalls for up to 1.2 to 1.4 s, and nodes keep losing the controller. They were read, and not traced further. In the last, `status` counts no copy of some shard, and the run ends before its audit.

**`--wide --seed 730200578` at 252a0406** looks like this too, by its trace. Storage yields after every three units of work there, and one poll in 500 stalls for up to 1.2 s, also after the faults are over. Nodes lose the controller twice a second, and a replica never catches up with a large commit.
