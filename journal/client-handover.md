# Which thread finishes a read

**As it stands:** in the C API, the network thread only makes a future ready. The thread that asks for the result fills the read cache, notes the conflict range and frees the call's memory.
