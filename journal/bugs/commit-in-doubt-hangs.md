# commit-in-doubt-hangs

**As it stands:** fixed.

**How it showed.** The cluster was founded again under a commit. New transactions got "the cluster was founded again", and that commit waited for ever.

**Cause.** The task that resolves commits retried after every error, also after `Refused`.

**Fix.** It ends those commits with the new `Error::CommitUnresolved`, which has the reason and the kind `Unknown`. In the C API that is 1101, which promises nothing and is not retried.
1021 or 1039 would be retried, and would apply the transaction twice if the refusal passed, as that of a certificate can.

**Tests.** `a_commit_in_doubt_ends_when_its_cluster_is_founded_again` in the simulator, and its twin on real processes. The stories of foundings had no commit in flight.

**Cost.** None.

**Second reader.** Read the fix, and played its story on the seeds 1 to 40. Nothing was found.
