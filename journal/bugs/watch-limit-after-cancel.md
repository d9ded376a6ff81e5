# watch-limit-after-cancel

**As it stands:** fixed.

**How it showed.** With a limit of ten, cancelling a watch and setting another gave error 1032 in 177 of 200 rounds.

**Cause.** A cancelled future dropped its work only when the network thread next ran it. So did the futures of a transaction that was cancelled, reset or retried.

**Fix.** Those calls now end the futures themselves. Only the callbacks wait for the network thread, since bindings cancel with locks held.

**Test.** `Order` in `test_futures.py`, for each of the four ways.
