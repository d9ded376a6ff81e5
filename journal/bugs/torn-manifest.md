# torn-manifest

**As it stands:** fixed. A store whose MANIFEST has a hole, or whose new MANIFEST has no name, opens as it was before that change, if the file `DURABLE` shows that nothing durable is lost. Otherwise it is corrupt, and stays as it is. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** In two of the first twelve runs of the [engine's conformance tests](../engine-conformance.md), a power cut during an append to the MANIFEST left a sound store that gave "checksum mismatch".
It could not have been read in quarantine either. A power cut strikes all replicas at once, so this could have cost rows. It was seen only on the test's own file system.

**Cause.** RocksDB forgives a MANIFEST that ends early, but not one that has grown while a sector of it has not arrived. Nothing forbids a file system to leave that. Long keys make it likelier, since a record has its table's first and last key.

**Fix.** `inspection::undo_torn_change` finds the first record that fails its checksum. If that has a sector of zeros, it tries the shorter MANIFEST in a folder of links, and only then cuts the real one.
The same walk refuses zeros in the middle of durable records, which RocksDB may skip without a word.

**A second case.** At each opening RocksDB writes a new MANIFEST, renames `CURRENT` to name it, and only then syncs the folder. A cut may keep the rename and lose the new name.
File systems with a journal probably keep those in order, but none promises to. The old MANIFEST is still there then, and goes through the same trial. If the first of all is lost, the store is blank.

**Not chosen.** To cut at any bad record: `DURABLE` is only a lower bound, so a flipped bit should stay damage. To cut first and look afterwards: that changes a damaged store.

**Tests.** The last three of `rocks/tests/old_stores/opening.rs`, and `power_cuts` and `leftovers` of the conformance tests.

**Left.** A store with such a hole and no intact `DURABLE`, as 3cd6cf4 leaves it, is still called corrupt. The trial needs room for a copy of the MANIFEST, so on a full disk such a store does not open until there is some.
