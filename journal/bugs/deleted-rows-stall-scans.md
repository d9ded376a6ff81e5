# deleted-rows-stall-scans

**As it stands:** open. Scans of a range whose rows were all deleted held up other clients for 40 s.

**Found by** an independent test of storage, on 252a0406. It has no test in the suite yet.
