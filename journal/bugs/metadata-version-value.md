# metadata-version-value

**As it stands:** fixed. The proxy takes only a bare versionstamp for that key.

**How it showed.** A raw commit with a client's certificate left 99,010 bytes in the key, which every client of a layer reads.

**Cause and fix.** Only our own client insisted on a bare stamp. `proxy/transaction.rs:validate_mutation` now does too, for relays as well, and refuses anything else with the reason.

**Test.** `a_client_can_set_the_metadata_version_to_nothing_but_a_versionstamp`, which failed before. The other tests of that key went through our client.

**Cost.** None.

**Second reader.** Read the fix, and ran its tests on real processes again, on a loaded machine. Nothing was found. No variation was tried.
