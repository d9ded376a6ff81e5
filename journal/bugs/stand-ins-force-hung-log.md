# stand-ins-force-hung-log

**As it stands:** fixed. A new controller kept giving a log to a machine whose disk hung, so commits did not resume after two failures.

**Found by** the simulator, on seed 940002322 of f4b64f14: one machine was cut off, and the disk of another hung.

**Cause.** Until a distributor has reported, most nodes without shards are possible stand-ins, and a team may have only two of those. The first two places went to such nodes. The only other node that could then be the third was on the hung machine.
Putting stand-ins last was tried only if no team at all was found.

**Fix.** Both orders are first tried with sound nodes alone.

**Test.** `two_unknown_nodes_do_not_force_a_log_onto_a_disk_that_hangs` failed before.
