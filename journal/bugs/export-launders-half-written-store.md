# export-launders-half-written-store

**As it stands:** open. A store that `restore --abandon --keep-partial` left half written answers queries once it is exported and imported elsewhere.

**Found by** an independent test of the clients, before `--abandon` cleared such keys by default.

**Cause.** An export does not carry the mark of an unfinished restore. It has no test.
