# cluster-file-corrected

**As it stands:** fixed.

**How it showed.** A client that started with dead addresses timed out, although the file had been corrected.

**Fix.** The client reads the file every second, off its event loop, and takes its addresses. Until it has joined a founding it takes the cluster's id too, and requests that wait go on in that cluster.
Afterwards it ignores a file with another id. Moving only new transactions was rejected: a file that is overwritten by mistake would send a running program's writes elsewhere.

**Test.** `ClusterFiles` in `test_futures.py`.
