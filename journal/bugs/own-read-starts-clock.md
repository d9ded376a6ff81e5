# own-read-starts-clock

**As it stands:** fixed. A slow transaction that read back only its own writes failed with 1007 at every attempt.

**Found by** an independent test of the clients, against the source of FoundationDB 7.3.79.

**Cause.** Every read asked for a read version, which starts the five seconds, even if it needed nothing from storage.

**Fix.** A get of a key that the transaction has set or cleared asks for none. A range that begins at such a key asks only when it comes to fetch something.

**Test.** `reading_back_its_own_writes_takes_no_read_version`.

**Cost.** None.
