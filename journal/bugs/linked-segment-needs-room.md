# linked-segment-needs-room

**As it stands:** open. With under 64 MiB free, a log whose segments have second hard links cannot reuse them, and writes stop.

**Found by** an independent test of the last repairs, on real processes. It came with the fix of [moved-back-log-loses-commits](moved-back-log-loses-commits.md), and needs a `--disk-reserve` far below the default.

**Cause.** A spent segment with another name is copied before it is reused, which wants twice its size. The log then fails the write, and forgets the spare. Nothing is lost.

No fix has been tried, and no test in the suite shows it.
