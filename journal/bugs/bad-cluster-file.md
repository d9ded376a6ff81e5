# bad-cluster-file

**As it stands:** fixed.

**How it showed.** Eight workloads of FoundationDB's `fdb_c_api_tester` open a missing or garbled file, and expect a handle.

**Fix.** The handle's transactions fail with 1515 or 2104, and standard error names the file once. Each new transaction reads the file again, so a program may start before its file is there.
A bad certificate still fails the opening.

**Test.** `ClusterFiles` in `test_futures.py`.
