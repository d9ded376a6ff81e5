# slow-after-a-burst

**As it stands:** open, and its cause is not known. Wide transactions that often conflict can settle at six times their calm latency, at their full rate.

**Found by** the story `wide_transactions_get_their_latency_back_after_a_burst_that_overflows_the_lines`. Its median is 16 ms before the burst, about 21 ms once the backlog has ended, and about 100 ms from the twelfth second.
No role has moved. It is the same without [the window of retries](../contention.md#the-backlog-outside-the-lines). We have not tried whether that load gets there without a burst.
