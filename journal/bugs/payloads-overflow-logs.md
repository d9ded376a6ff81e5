# payloads-overflow-logs

**As it stands:** fixed. Large commits through many proxies at once caused recoveries, with no fault. No answer was wrong.

**How it showed.** In the simulator, on nodes of 256 MiB. Sixteen commits of 9.5 MB through eight proxies caused three recoveries: "gets no payloads, as log" and "did not answer, as log".
[Pieces](large-commit-narrow-network.md) cured that story, but only from cluster version 10. Commits of 500 kB, which go whole, still did it through 24 proxies, and long keys did it to the sequencer.

**Cause.** There were two.

1. A node bounds the frames that are still arriving, to 32 MiB at least, and at the bound hangs up on a caller. Proxies went last, but together their frames alone passed the bound.
2. A node sends pongs unasked while a large frame arrives, but counted the 100 ms anew for each frame. Payloads get no reply, so a run of eight that took 70 ms each left the log silent,
   and the proxy complained that its read versions waited. That needed only eight proxies at 1 Gbit/s.

**Fix.**

1. Frames on connections that carry payloads, orders or batches do not count toward the bound for their first 10 s, up to 16 MiB [for each proxy](false-payloads-memory.md) (`rpc/src/intake.rs`). The proxies bound what they have in flight, and the receiver must hold it all anyway.
2. The time until the next pong adds up over frames (`rpc/src/callee.rs`).

**Tests.** The last three stories of `large_commits.rs`, and the last of `version_9.rs`. The first is the original, and passes by pieces alone. Each of the others fails without its half of the fix.

**Cost.** A log or a sequencer could pass its memory budget by what the proxies have in flight, which for the largest commits is 10 to 20 MB each. That was already so once the frames had arrived, and is [payloads-pass-budget](payloads-pass-budget.md), which is fixed on nodes of this release.

**Second reader,** by reading. Only a caller that is trusted as a node gets the extra room. An audit that hangs up on such a caller still counts its room, so it may free too little until the next.
