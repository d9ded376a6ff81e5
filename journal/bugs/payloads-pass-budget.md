# payloads-pass-budget

**As it stands:** open. With commits of megabytes through many proxies at once, a log or the sequencer can pass its memory budget. No answer is wrong, but under a container's limit the logs could be killed together.

**How it shows.** By reading, and in a test of the log's staging alone. It has not been measured on real processes. Sixteen proxies that each send a commit of 9.5 MB make a log hold 152 MB, whatever its `--memory`.
Below 28 nodes there is one proxy, unless it is overloaded or more are configured.

**Cause.** Each proxy bounds what it has in flight, but nothing bounds the sum. The fix of [payloads-overflow-logs](payloads-overflow-logs.md) at first listed this as an exception in [the guide](../../docs/memory.md). That weakened the promise, and has been undone.

**What a fix needs.** Room that is handed out among the proxies, such as leave from the sequencer for each large payload. It will not do for each log to refuse pieces by itself: the four could fill up with different payloads,
of which none reaches three. That is a change of the commit protocol, and has not been tried.

**Test.** `the_pieces_of_many_proxies_fit_in_a_small_node` is expected to fail.
