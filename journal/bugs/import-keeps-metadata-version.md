# import-keeps-metadata-version

**As it stands:** fixed. Clients kept a stale schema after an import, and after `restore --abandon`. [import-overwrites-acknowledged-write](import-overwrites-acknowledged-write.md) has the cause, the fix and the test.
