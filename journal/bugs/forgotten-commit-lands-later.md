# forgotten-commit-lands-later

**As it stands:** open. A commit with a read version 1.5 s ahead, and delayed packets, ended as unknown, read as absent, and then landed.

**Found by** an independent record of requests under faults, at 252a0406. It has no test in the suite yet.

**Cause,** by reading. The fence lies below the attempt's read version, so it stops nothing, and the proxy calls the attempt forgotten. No retry loop repeats such a commit any more.
