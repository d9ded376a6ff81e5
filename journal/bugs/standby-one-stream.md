# standby-one-stream

**As it stands:** open. A standby cannot follow a primary at Quillbox's peak.

**Found by** reading, in the design of [the standby](../standby.md).

**Cause.** One node at each site carries the whole stream, seeding included.

**A fix** would divide the stream among nodes. It has not been tried, and no test shows it.
