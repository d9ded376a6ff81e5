# forgotten-commit-lands-later

**As it stands:** open. A commit whose read version was set in the future can land after it has ended as unknown.

The fix below was taken back: the C API's test of forgotten commits makes them this way, and needs another first. The test below is expected to fail.

**Found by** an independent record of requests under faults, at 252a0406.

**Cause,** by reading. The fence lies below the attempt's read version, so it stops nothing, and the proxy calls the attempt forgotten.

**Fix.** No fence can stop an attempt whose read version may be any distance ahead. So the client sends a commit with a read version that its caller has set only once it knows that the cluster has reached that.
Otherwise the commit fails with `FutureVersion`, as it would at a resolver. Clients of protocol 11 still send it.

**Test.** `a_commit_whose_read_version_is_still_to_come_is_never_sent`.

**Cost.** One read version for such a commit, unless the client has heard of one as high within the last second.
