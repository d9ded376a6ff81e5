# forgotten-commit-lands-later

**As it stands:** fixed. A commit whose read version was set in the future could land after it had ended as unknown.

**Found by** an independent record of requests under faults, at 252a0406.

**Cause,** by reading. The fence lies below the attempt's read version, so it stops nothing, and the proxy calls the attempt forgotten.

**Fix.** No fence can stop an attempt whose read version may be any distance ahead. So the client sends a commit with a read version that its caller has set only once it knows that the cluster has reached that.
Otherwise the commit fails with `FutureVersion`, as it would at a resolver. Clients of protocol 11 still send it.

The fix was taken back once, because the C API's test of forgotten commits made them this way. That test now uses a read version that the logs have forgotten.

**Test.** `a_commit_whose_read_version_is_still_to_come_is_never_sent`.

**Cost.** One read version for such a commit, unless the client has heard of one as high within the last second. The C API's test waits over half a minute for the logs to be trimmed.
