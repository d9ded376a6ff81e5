# dev-drops-tls

**As it stands:** fixed. `dev` without `--tls`, on a folder that was made with it, silently opened the data to all.

**Found by** an independent test of suspected faults.

**Fix.** The folder remembers TLS. Only `dev --insecure` drops it.

**Test.** `dev_keeps_tls_until_it_is_told_to_drop_it`.
