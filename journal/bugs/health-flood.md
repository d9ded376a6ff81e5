# health-flood

**As it stands:** fixed. All callers share one observation, and one rendering of it.

**How it showed.** Two processes kept 200 requests each under way. An idle node's event loop used 3 to 6 s in 10, and some honest health checks were hung up on.

**Cause.** The port has its own thread, but each request had the node's thread make a whole observation. `/state` likewise rendered all its points for each request.

**Fix.** One task observes when asked, and then pauses for 100 ms. A request takes the last observation if it is under 250 ms old. `/state` is rendered once for each sample. Responses share those bytes.

**Test.** `however_many_ask_a_node_is_observed_ten_times_a_second_at_most` counts distinct answers, of which there were 500 in 0.4 s before. The earlier test of the port only held idle sockets.

**Cost.** `/health`, `/ready` and `/metrics` may be a quarter of a second old.

**Second reader.** Read the fix, and ran its tests on real processes again, on a loaded machine. Nothing was found. No variation was tried.
