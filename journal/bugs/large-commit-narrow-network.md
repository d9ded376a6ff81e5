# large-commit-narrow-network

**As it stands:** open. It is also in 3cd6cf4. No answer was wrong.

**How it showed.** Five real nodes, each in a network namespace behind a link of 100 Mbit/s, on a busy machine. One client committed 9.5 MB. In 25 s it made 14 attempts, none of which committed,
and there were 9 recoveries, most for "is stuck, as log". The build of 3cd6cf4 took 12 attempts for the first such commit, gave up on the second, and had 19 recoveries. Each was run once.
At 1 Gbit/s, three such commits took 0.6 s each, with no recovery. In the simulator, at 100 Mbit/s, one took nearly a minute, and one through a relay did not end within that.

**Cause**, by reading. The proxy needs about 3 s to send the payload to four logs. The sequencer excuses a log only while it appends other batches (`sequencer/round.rs`), and never for over 3 s, and none can follow this one.
The recovery aborts the commit, and its client sends it again.

**Not tried.** A log could say that a payload is still arriving, as a resolver does ([slow-resolver-loop](slow-resolver-loop.md)). But the bound of 3 s is what keeps a trickling link from stopping all commits,
so the sequencer should rather give up on that one batch, and its client get a clear error.

**Test.** `a_large_commit_causes_no_recovery_on_a_narrow_network` is expected to fail.
