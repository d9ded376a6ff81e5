# bad-length-wedges-connection

**As it stands:** open. Without TLS, a few flipped bits left a cluster unavailable for over a minute after its network was mended.

**Found by** an independent record of requests under faults, at 252a0406. It has no test in the suite yet.

**Cause,** by reading. A frame's length has no checksum. One that has grown swallows all later replies and pongs, and their bytes count as signs of life, so nothing ends the connection.
