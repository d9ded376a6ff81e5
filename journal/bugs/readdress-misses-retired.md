# readdress-misses-retired

**As it stands:** fixed. The controller finds retired logs that have moved, and corrects their addresses.

**How it showed.** Ten machines were stopped one by one, and started at new addresses. `readdress` succeeded, but storage could never catch up, and every command then refused.

**Cause.** An orderly shutdown moves the logs from node to node, so storage's last seconds were in retired logs. `readdress` had not been told where those were, and nothing ever changed a retired log's address afterwards.

**Fix** (`controller/moved_logs.rs`). When three members of a retired team are not known to run, the controller asks each node, once for each boot, which logs it holds. It puts those that have moved in the cluster state, and cursors subscribe again.
That also covers logs that move while the coordinators stay, where `readdress` does not apply.

**Test.** `retired_logs_that_readdress_has_missed_are_found`, and the same case on real processes. The one story of `readdress` named every address, and cut all power at once.

**Not chosen.** Having `readdress` demand the retired logs: one may be gone for good, and it would still leave no cure for a log that is started later.

**Cost.** After a power cut, one more request to each node. No message changes.

**Second reader.** Retired logs were relocated by the same flawed rule as in [readdress-refuses](readdress-refuses.md), and share its fix. Nothing else was found.
