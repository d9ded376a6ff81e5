# late-release-removes-new-hold

**As it stands:** fixed. A node that woke from a pause carried out an old release, and so removed a newer hold.

**Found by** an independent test of clients and layers.

**How it showed.** Sixteen readers released their holds and placed them again while a node was paused. Five holds vanished when it woke, and their readers later got `TooFarBehind`.

**Cause.** A client repeats the request at another node after a second of silence. The first node still had its copy, and ran it in a fresh transaction.

**Fix.** Each copy names a read version from just before it was sent. The node makes one attempt, at that version, and reads the hold (`host/src/fence.rs`). A late copy conflicts, or is too old.

**Test.** `a_late_release_leaves_a_new_hold_alone`. The mutant `late-request-unfenced`.

**Cost.** A field from protocol 12. Requests of older clients, and to older nodes, are not fenced. After a conflict the client asks again, where the node used to retry.

| not taken | why |
|---|---|
| A serial number in each hold | A released hold would have to keep its row, and the stored format would change |
| A deadline | It rests on clocks, and a copy can be overtaken before any deadline |
