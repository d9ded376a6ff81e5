# overload-looks-like-broken-link

**As it stands:** open. A link that loses one SYN is taken for broken, which costs a recovery.

**Found by** an independent test of many clients, on 252a0406. It has no test in the suite yet.
