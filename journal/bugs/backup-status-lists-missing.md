# backup-status-lists-missing

**As it stands:** fixed. `expire` tells the cluster, and `backup status` also asks the store, for the sake of `expire --from`. `start` with a new URL checks that every listed file is there with its size, and takes the copy's own windows.

**How it showed.** A stopped backup went on listing versions that had been deleted. And a running backup's folder was copied in name order, `start` took the copy, and the versions that status listed lacked a log file.

**Cause.** Only a running worker learned of an expiry. `start` compared only the backup's id.

**The limit.** If `expire --from` thins a backup, and `backup status` then runs where it cannot reach the store, it has only the cluster's older word. No command could know more, since only the store was told.
That word used to pass for a fact. `status` and `stop` now call it `UNCONFIRMED`, and the JSON has `confirmed_by_store`.

**Test.** `status_lists_nothing_that_has_expired_or_that_a_copy_lacks`, on real processes. The earlier tests expired only a running backup, and never moved one.

**Cost.** `backup status` reads the manifest, and waits for a store that hangs: a second if the backup runs, and else 20. `start` with a new URL lists the whole backup.

**Found by a second reader.** For a stopped backup, `status` gave the store one second for four requests in a row. A store that is merely slow, or a busy machine, would bring the bug back. It now has 20. That was found by reading, and has no test.

**Found by another reader.** `backup stop` still printed the worker's word, which lags an expiry by up to ten seconds, and so listed deleted versions. It now asks the store too, for a second with `--now` and else for 20.
Test: `stop_lists_nothing_that_has_just_expired`, which failed three times of three before.

**Second reader** of that. With a store that hung, and with one that was gone, `stop --now` ended within about a second. It then prints the worker's word, as `status` does.
