# trickling-sequencer

**As it stands:** fixed. A sequencer whose links carried only some 100 kB a second kept its role, while log after log was replaced, and commits stopped for over ten seconds.

**How it showed.** In the wide check of progress, on one seed of the first 200. The chunks of a large commit took over 3 s to reach the logs, and three generations in a row were stuck.

**Cause.** A role that complains soon after a recovery is put on probation with the one that it accuses. But soon meant 2.25 s, and since [slow-resolver-loop](slow-resolver-loop.md) a complaint waits for 3 s
while the accused keeps answering. So the accuser was never suspected.

**Fix.** Those 3 s count as soon too (`controller/complaints.rs`).

**Test.** None yet that fails without the fix. `a_sequencer_whose_links_trickle_loses_its_role` guards the promise, but there the sequencer's node replaces the blamed log, so its role moves anyway.

**Cost.** A sound role that complains within 5 s of a recovery moves too, if another machine can take it. A sound log is still blamed once, before the second complaint.
