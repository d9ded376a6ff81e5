# no-tls-trusts-everyone

**As it stands:** open. Without TLS, whoever reaches a node's port is trusted as a node, including other users of the same machine.

**Found by** an audit of the documents.

**Beyond loopback it is a limit.** With no secret, a stranger can send the very bytes that a node would. A node listens there without TLS only if it is given `--insecure`.

**On loopback it is open.** That needs no such word, and is the default of `dev`. A node could ask the kernel whose socket has called, or `dev` could use TLS by default. Either would lock out programs that work today, and neither has been tried.

**Test.** `listening_beyond_loopback_needs_a_certificate_or_consent` checks the first part. None has a second local user.
