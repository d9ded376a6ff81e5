# strangers-take-descriptors

**As it stands:** fixed. Strangers and clients each get a part of the limit.

**How it showed.** With a hard limit of 1,024, idle connections without a certificate took every descriptor. Logs could not open files, and commits stopped for as long as it lasted.

**Cause.** Strangers had 2,048 places whatever the limit was. Clients' connections were bounded by memory alone, and could do the same.

**Fix.** Strangers get an eighth of the limit, and clients three eighths, at which the node hangs up on the client that has most. A node warns of a limit under 20,000, and refuses one under 1,024.

**Test.** `strangers_and_clients_leave_a_node_descriptors_for_its_files` counts a node's descriptors, and failed before. Other tests ran with the machine's own high limit.

**Cost.** Under a low limit, fewer clients can connect. The systemd unit's limit is high enough to change nothing.

**Second reader.** Read the fix, and ran its tests on real processes again, on a loaded machine. Nothing was found. No variation was tried.
