# bad-length-wedges-connection

**As it stands:** fixed. Without TLS, a few flipped bits left a cluster unavailable for over a minute after its network was mended.

**Found by** an independent record of requests under faults, at 252a0406.

**Cause.** A frame's length had no checksum of its own. One that had grown swallowed all later frames, and their bytes counted as signs of life, so nothing ended the connection.

**Fix** (`rpc/src/frame.rs`). Each write begins with a frame of fixed size that says how many bytes follow. A length that reaches beyond those ends the connection at once, and any other wrong one fails its checksum when that write has arrived.
A node of protocol 11 passes over such frames, and a caller that sends none gets none. So a connection is protected once both its ends are upgraded.

**Not chosen.** A least rate for an unfinished frame: a busy connection feeds a false frame faster than a narrow link does a true one. A checksum in the prefix: it could begin only once the versions are agreed, and would leave the first requests out.

**Test.** `no_flipped_bit_leaves_a_connection_stuck` flips a bit in each of the first 250 bytes of each direction. It failed without the fix.

**Cost.** 18 bytes for each write.
