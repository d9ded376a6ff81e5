# hidden-proxy

**As it stands:** fixed. The worst problem among the roles that would move decides whether to wait.

**How it showed.** With a grown failure timeout, one log lost 3% of its packets, and a firewall closed the only proxy's port. Commits paused for 24 to 48 s, and for 4 s without the lossy log.

**Cause.** `controller/upkeep.rs:problem_avoided` named one node, logs first, and only that node's problem could cut the rest after a recovery short. Broken links, hung disks and packet loss always waited for it.

**Fix.** It names the node with the worst problem. And no problem waits for a rest that only past stalls call for: see [grown-timeout](grown-timeout.md).

**Tests.** `roles_leave_a_proxy_that_cannot_be_dialled_although_a_log_has_a_problem_too`, which failed before, and its control. No story had two problems under a grown timeout.

**Cost.** None known.

**Second reader.** The fix was read, and its stories pass on the seeds 41 to 60 too.
