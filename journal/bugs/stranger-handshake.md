# stranger-handshake

**As it stands:** fixed. A chain of more than one certificate is refused unread, in both directions, and a caller gets 8 kB for its handshake.

**How it showed.** A stranger sent a chain of nine authorities with one name, and 9,000 entries of one byte. An honest client then waited 21.6 s for the handshake thread.
Shown at a dead node's address, the same chain froze the event loop of every node that dialled it. And 2,048 unfinished hellos of 64 kB took a node of 128 MiB from 29 to 173 MiB.

**Cause.** The stock verifiers search for a path through whatever is sent, in one call that no timeout can end. TLS buffers a whole message, of up to 64 kB.

**Fix.** No process of ours sends an intermediate, so `real/verifier.rs` refuses any. `real/limited.rs` stops reading from a stranger after 8 kB.

**Tests.** In `costly_requests/handshakes.rs`: `one_handshake_of_a_stranger_keeps_nobody_out`, `a_stranger_at_a_dead_nodes_address_stops_no_other` and
`strangers_with_unfinished_hellos_keep_a_node_within_its_memory`. All three failed before. The earlier floods sent only well-formed hellos and noise, and never played the callee.

**Cost.** None for certificates of `ledgerline certificates`. A caller whose handshake is over 8 kB cannot connect.

**Second reader.** Read the fix, and ran its tests on real processes again, on a loaded machine. Nothing was found. No variation was tried.
