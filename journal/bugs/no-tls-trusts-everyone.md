# no-tls-trusts-everyone

**As it stands:** partly fixed. Without TLS, whoever reached a node's port was trusted as a node, including other users of the same machine.

**Found by** an audit of the documents.

**Beyond loopback it is a limit.** With no secret, a stranger can send the very bytes that a node would. A node listens there without TLS only if it is given `--insecure`.

**On loopback it is fixed.** That needs no such word, and is the default of `dev`. A node now asks the kernel whose socket has called, and admits only its own user and root (`runtime/src/real/local_user.rs`). So does the forwarder of `dev --round-trip`.
It is one netlink request for each connection. `/proc/net/tcp` would list every socket each time. TLS by default would have cost every first program a certificate.
The kernel names root as the owner of a closed socket, so only an established one counts.

**Cost.** Programs of another user need TLS or `--insecure`. So does a sandbox whose kernel does not answer that request.

**Left.** Nobody checks whom they dial. Another user who takes a stopped node's port gets what is sent there, and can answer as that node.

**Tests.** `listening_beyond_loopback_needs_a_certificate_or_consent`, `a_socket_counts_as_its_users_only_while_it_is_open` and, as root, `another_user_is_admitted_without_tls_only_by_consent`.
