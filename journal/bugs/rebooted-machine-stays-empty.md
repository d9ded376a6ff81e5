# rebooted-machine-stays-empty

**As it stands:** fixed. A machine that returns during its repair gets data again as soon as it has caught up or been emptied.

**Found by** an independent record of requests under faults, at 252a0406. It got none for ten minutes.

**Cause.** A server that had failed, was up and had made no progress yet was taken for one that was emptied for being stuck, and was avoided.

**Fix.** It is not avoided during the time that [a returning server](short-restart-moves-all-data.md) has to catch up.

**Test.** `a_server_that_returns_during_its_repair_gets_its_share_again` failed before, on the planner's model.
