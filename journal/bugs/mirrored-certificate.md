# mirrored-certificate

**As it stands:** fixed. A client is known by its public key and its host.

**How it showed.** Where (r, s) is a good ECDSA signature, so is (r, n - s). A certificate and that twin were both accepted, as two clients with a share each.

**Cause and fix.** `listener.rs:identify` hashed the certificate's bytes. It now hashes the key, which only the authority can change.

**Test.** `a_certificate_with_its_signature_mirrored_is_the_same_client`, which failed before. The simulator has no certificates.

**Cost.** None.

**Second reader.** Read the fix, and ran its tests on real processes again, on a loaded machine. Nothing was found. No variation was tried.
