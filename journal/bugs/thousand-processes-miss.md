# thousand-processes-miss

**As it stands:** open. 1,000 processes on one machine did 4,200 of 5,000 saves a second, and took 71 s to restart.

**Found by** one run of `ledgerline-bench crowd` on 32 cores, with a p99 of 2.1 s.

**Cause.** Unknown. [The stream's interval](../stream-interval.md) says what to try next. No test shows it.
