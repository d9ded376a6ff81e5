# old-manifest-cut-short

**As it stands:** open. It is what is left of [damaged-store-deleted](damaged-store-deleted.md).

**How it shows.** A store that only 3cd6cf4 has written has no file `DURABLE`. If its MANIFEST has lost its end, it opens at an earlier write, and the later tables and values are deleted.
The node then catches up from the logs or is rebuilt, so data is lost only if that store was the last copy. It cannot happen once this build has flushed the store, some seconds after its start.

**What was tried.** A damaged length is now told from a torn tail by the checksums of the records. But a MANIFEST that is cut short is, byte for byte, one that a crash has left. And a crash also leaves
tables and value files that the index does not know, in any number. To refuse such stores would quarantine all three replicas after an ordinary power cut.

**Test.** `an_old_store_whose_manifest_is_cut_short_keeps_its_files`, which is expected to fail.
