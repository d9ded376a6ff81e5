# missing-certificate

**As it stands:** fixed. The cluster file and the data folder remember TLS, and a broken link is an error.

**How it showed.** Each `ledgerline.pem` was made a link to nothing, as a secret that is not mounted yet would be. The nodes restarted on loopback without TLS, and trusted every caller as a node.

**Cause.** `Tls::find` took "does not exist" for "no TLS", and nothing remembered that the cluster had it. A client without its file likewise talked in plain text to whoever answered.

**Fix.**

- Only a name that is absent means "no certificate". A broken link, or any other error, stops the process.
- A node that has a certificate leaves the empty file `requires-tls` in its data folder, and does not start there again without one.
- `:tls` after an address in the cluster file, FoundationDB's mark, makes nodes, commands and both clients insist on a certificate. `certificates` adds it, and so does an `init` that has one.
- The systemd unit names its certificate, and a node without TLS warns at each start.

**Tests.** `a_node_whose_certificate_is_missing_does_not_fall_back_to_plain_text`, and the same for a client. Both failed before. Earlier tests tried only a peer without TLS against one with it.

**Cost.** A cluster file of FoundationDB's with `:tls` no longer works with a cluster that has none. 3cd6cf4 ignores both marks, so a rollback is not affected.
A client with a copy of the cluster file from before the mark is protected only once that copy is replaced: a client keeps no state.

**Second reader.** Beside a cluster without TLS, a node and twelve commands all refused a marked file, as did `status` with one address marked, or an empty `LEDGERLINE_CERTIFICATE`. So did a `ledgerline.pem` that was empty, a folder, or a link to itself.
A Rust program that itself passes `None` to `Database::connect_with` still gets plain text. The systemd unit no longer starts a node that never had TLS, until the variable is emptied; the guide now says so.

**A remainder,** found by an independent test: `connect_with(None, …)` and its three siblings ignored the file's `:tls`. All now go through one constructor, which dials nothing and refuses every request. Its test is `a_client_without_a_certificate_does_not_use_a_file_that_requires_tls`.
