# applied-twice

**As it stands:** fixed.

**How it showed.** Fifty loops added to a counter while another transaction on the same `Database` sent over 16 MiB. In the simulator the counter reached 3,250 for 3,050 increments.

**Cause.** A node answered such a frame by refusing the whole connection. The caller gave that refusal to every open call, and the client took it for proof that its commits
had not been acted on. Three things could make the frame: a `size_limit` above the limit, range reads that were unfinished at the commit and so were added after
the size was checked, and a huge name for a hold.

**Fix.** Each of these is enough by itself.

- The client believes only a refusal of that very call (`PendingReply::own_refusal`), which is `Rejected` and is not retried. After any other it resolves the commit. A relay drops its answer. This also holds against nodes of 3cd6cf4.
- A node refuses only the call in the long frame, and drops its bytes as they arrive. It never refuses a connection while it handles a request from it, but hangs up. This also protects clients of 3cd6cf4.
- The client does not send such frames: `size_limit` cannot raise the limit, unfinished reads count, and a hold's name is no longer than a key.

**Tests.** `incidents::exactly_once` in the simulator, `exactly_once` on real processes, and `a_commit_counts_once_beside_*` and `a_refusal_of_the_connection_is_no_answer_to_a_commit`
on the fake cluster. The relay's branch has no test: no node sends it such a refusal any more.

**Why the tests missed it.** The test of refusals had no commit in flight, and no random run sent anything oversized. Now the workload `Oversized` does, and catches the mutant `unknown-refusal-is-no` in 15 of the seeds 0 to 299.

**Cost.** A node reads an oversized frame, of up to 64 MiB, to its end. It keeps none of it. A client of 3cd6cf4 still retries its own oversized commit for ever.

**Second reader.** Traced every source of `NotSent` and of a call's own refusal: each comes before the request is acted on. The stories pass on the seeds 1 to 40. The new `a_commit_counts_once_while_its_link_and_its_relays_fail_in_turn` passes on 1 to 60.
