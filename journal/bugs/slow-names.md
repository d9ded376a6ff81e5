# slow-names

**As it stands:** fixed. Look-ups have their own threads, outlive their dials, and leave their answers for the next.

**How it showed.** With the first of two DNS servers down, each look-up took 5 s. No new client could connect, and no restarted node rejoined. A name whose first address was silent did the same.
With long timeouts in the resolver, abandoned look-ups took all 512 of the threads that also write the log, and a sound disk was said to hang.

**Cause.** The look-up and all the addresses were under the dial's one timeout, after which the answer was thrown away, and its thread left behind.

**Fix** (`runtime/src/real/names.rs`).

- A name has one look-up under way at most, on a thread of its own. Every dial asks anew, and if the answer takes over 100 ms, uses the last one.
- If that proves out of date, the connection is ended, since another node may have the address by now. A quick failure forgets the addresses, and a slow one does not.
- Addresses are tried 100 ms apart, those of IPv4 first.
- Operators' requests, which are sent only once, first wait up to 12 s for a name's first answer. A dial that fails for a look-up says so.

**Tests.** `a_new_process_reaches_nodes_whose_names_are_slow_to_resolve` slows the C library's look-ups, and failed before. Unit tests in `names.rs` and `tcp.rs` cover the one thread, a name that has moved, and a silent address.
Every earlier test used numbers or `localhost`, and the simulator has no names.

**Cost.** A thread is started for each dial by name that finds no look-up under way. While DNS is silent, a command takes up to 12 s longer for each step before it fails.

**Second reader.** Read the fix, and ran its tests on real processes again, on a loaded machine. With TLS and look-ups of 3 s, one node moved to a new address, and then two swapped theirs:
commits went on each time, and `check` agreed. Nothing was found.
