# false-payloads-memory

**As it stands:** fixed. On a cluster without TLS, anybody who could connect could make a node hold 512 MiB beyond its budget. It came with the fix of [payloads-overflow-logs](payloads-overflow-logs.md).

**How it showed.** `many_huge_frames_that_never_end_take_bounded_memory` failed in a run of the suite, and then in 2 runs of 48: a node of 256 MiB took 600. Its frames are noise, which has the tag of a vital request once in fifty.

**Cause.** Frames of vital requests had room of their own for 32 proxies, however few there were. Only nodes get it, but without TLS every caller is one.

**Fix.** The room is 16 MiB for each proxy, and for the sequencer, of the largest generation that the node has known since its start (`Intake::expect_vital_callers`).

**Test.** `many_payloads_that_never_end_take_bounded_memory` always sends that tag, and failed before. The test that found it has not changed.

**Cost.** None that we know of. A cluster with many proxies and no TLS still gives a stranger their room, as it lets anybody do all that a node may.

**Second reader,** by reading and by running the stories of many proxies, also at version 9. A proxy has one connection to a node for payloads and orders, and so one frame arriving, which fits in its room.
A log that has not yet heard of a generation with many more proxies has only the earlier room and 32 MiB. Whole payloads of the largest size from all of them in that moment could cost a recovery, but no data. That was not tried.
