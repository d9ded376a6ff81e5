# overload-looks-like-broken-link

**As it stands:** fixed. A link that lost one SYN was taken for broken, which cost a recovery.

**Found by** an independent test of many clients, on 252a0406. It is the likely cause of the recoveries on 120 machines in [the run at the peak](../peak.md), which has not been repeated.

**Cause.** A probe has one second, its dial included. Linux repeats a lost SYN after one second.

**Fix.** A silent address is dialled again after 100 and 300 ms, beside the earlier attempts (`runtime/src/real/tcp.rs`). It comes from [the work that did not land](../unlanded-work.md).
[Slow handshakes](handshakes-feed-recoveries.md) were the other way from overload to a broken link.

**Test.** `an_address_is_tried_again_if_it_is_silent_and_not_if_it_refuses` failed without it. With some two dozen lost SYNs, the finder's script had two such recoveries before, and none after.

**Cost.** A dial of a peer that is silent, or over 100 ms away, takes up to three sockets for a moment.
