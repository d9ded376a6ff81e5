# native-store-taken-for-blank

**As it stands:** fixed. RocksDB's engine refuses a native store, as a layout that it does not know.

**How it showed.** By reading, and then in a test. A node chooses the native engine if it finds such a store, but takes an error in that search for none.

**Cause.** A store with only a checkpoint and a journal has none of the files that RocksDB's engine looks for. The next native opening would have deleted the new index, as the remains of a conversion.

**Fix.** `is_blank` looks for the checkpoint first. Earlier releases lack this check, but refuse the folder by the version of its identity.

**Test.** `the_other_engine_refuses_a_native_store` fails without the fix.
