# watches-starve-gets

**As it stands:** fixed.

**How it showed.** On nodes of 16 GiB, a get beside 330,000 watches took up to 5.5 s.

**Cause.** A node drops a connection's requests beyond 100,000 open ones. With that much memory, the share for watches let them take all of those.

**Fix.** A watch may wait only while its connection has at most half as many open. Further ones are polled, as when the share is full.

**Test.** `watches_leave_room_for_the_reads_of_their_connection`. The earlier test of many watches had small nodes.

**Cost.** Watches beyond 50,000 for each client and server are polled, which costs both ends work. With 330,000, on a busy machine, the longest get took 1.0 s, in the watching database and in another of its process alike.

**Second reader.** Read the fix, and ran the first case again on an overbooked machine: the longest get took 0.8 s. No new attack was run.

**Another second reader** placed 200,000 watches through the C API, on nodes of 16 GiB, changed half of the keys, killed a storage server, and changed the rest. Each watch ended when its key changed, and none before. The longest get took 0.4 s.
