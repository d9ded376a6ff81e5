# slow-disk-counted-late

**As it stands:** fixed. `failures_survivable` could count on a disk for over eight seconds after its writes had begun to take seconds.

**How it showed.** On the fresh seed 1798901329859557 at 3ff0c16. One of four coordinators had writes of about 3 s, and status still said that a failure was survivable. The simulator took it at its word, and no controller was elected within ten seconds.

**Cause.** One slow test of the disk counts for a quarter, since any disk has those. A second one counted in full only when it had ended. So two writes of under 3 s each could pass, and the wait before them,
if the failure timeout had grown. That takes the rarest lengths of all three, which is why tens of thousands of seeds had missed it.

**Fix.** A test that is under way counts with the time that it has taken so far (`node/disk_test.rs`). A disk whose writes all take over 750 ms is known within seven seconds and a heartbeat.

**Test.** `a_second_slow_test_counts_before_it_has_ended` fails without it. With this fix alone added to 44b1853, where that seed still failed, status says zero and the seed passes.

**Cost.** A disk that has two slow writes in a row leaves the margin a moment sooner.

**Second reader,** by reading. The verdict is one that the end of that test would give anyway, so it only comes sooner.

**Another reader,** by running. The test does fail with the fix undone. With writes of 0.8 to 4.8 s from a random moment on, the margin was down after 7.2 s and stayed so, on 19 seeds of 20.
On the other they took 0.86 s, which the simulator varies by half, so that some were within the limit.

**The limit.** Some lag must remain: [survivable-counts-bad-disks](survivable-counts-bad-disks.md) has the proof.
