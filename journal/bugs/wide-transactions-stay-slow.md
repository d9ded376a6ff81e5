# wide-transactions-stay-slow

**As it stands:** partly fixed. Transactions that each update 10 of 10,000 rows stayed at about a tenth of their rate after a burst. They still can if they set `max_retry_delay`, or another priority than normal. Others [keep 72 to 83%](../contention.md#the-window-on-a-quiet-machine). No answer is wrong.

**Found by** [the measurements of contention](../contention.md#on-a-quiet-machine). eca5f8b1 has it too.

**Cause and fix.** The backlog that did not fit the lines kept trying, and so slowed every attempt. Now [a window](../contention.md#the-backlog-outside-the-lines) in each client holds it back.
Any cap on delays passes the window by, even one of a minute. It should wait there for as long as its cap allows, and batch work should get a window of its own.

**Test.** `a_backlog_of_wide_transactions_that_overflows_the_lines_ends_within_six_seconds`. None shows what is left.
