# client-outlives-undone-run

**As it stands:** fixed. A client of a run that was undone is refused, and told to restart. It used to time out for good.

**How it showed.** An independent test on real processes put all folders back while an application ran.

**Cause.** The client kept the view with the higher revision.

**Fix.** A view that has [diverged](../runs.md) from the client's counts as that node's refusal. The client does not follow, since what it has read and had confirmed is gone.

**Test.** `a_client_of_a_run_that_was_undone_is_refused`.

**Cost.** After a power cut, a new client takes its first view only from a node that has heard a controller.
