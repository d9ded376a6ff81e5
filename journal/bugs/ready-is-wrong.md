# ready-is-wrong

**As it stands:** fixed. A server with shards is ready if it is within a second of the newest version that its node knows to be committed.

**Cause.** It counted as behind only while some reader wanted a version that it lacked. With no reader, or between two, it was ready. And any client could want any version.

**Fix.** The controller's reply to each heartbeat has the highest watermark that it knows, and `/ready` goes by that.

**Tests.** `a_server_that_hears_no_log_is_never_ready` and `repeated_reads_at_an_absurd_version_do_not_leave_a_server_unready`. The earlier test sent one such read, and looked ten seconds later.

**Cost.** A field in protocol version 10. Under a controller of the release before, the old rule still applies.

**Second reader.** `a_read_at_an_absurd_version_leaves_nodes_ready` now runs on real processes. It fails on 3cd6cf4, and passes.
