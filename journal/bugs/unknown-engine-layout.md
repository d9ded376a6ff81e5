# unknown-engine-layout

**As it stands:** fixed. It stops the node, even from quarantine, and is never opened for writing.

**How it showed.** After a rollback, a node with a store of a later layout ran on, reported a disk error, and opened the store for writing every second.

**Cause.** The engine called it an I/O error, and relied on storage's manifest having changed too.

**Fix.** `EngineError::UnknownLayout` comes from the read-only inspection, and storage halts on it as on any format that it does not know.

**Tests.** `a_store_of_an_unknown_layout_is_refused_and_is_not_touched` and `a_store_of_an_unknown_layout_is_refused_even_in_quarantine`. The one old store in the tests also had an old manifest, which stopped the node.

**Cost.** None.

**Second reader.** Read the fix, and ran its tests sixteen times on a busy machine. Nothing was found.
