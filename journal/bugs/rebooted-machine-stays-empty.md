# rebooted-machine-stays-empty

**As it stands:** open. A machine that returned during its repair got no data for ten minutes.

**Found by** an independent record of requests under faults, at 252a0406. It has no test in the suite yet.

**Cause,** by reading. A server that has failed, is up and has made no progress yet is taken for one that was emptied for being stuck, and is avoided.
