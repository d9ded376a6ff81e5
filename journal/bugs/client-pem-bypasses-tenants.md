# client-pem-bypasses-tenants

**As it stands:** a limit. `client.pem` reads and writes all tenants' keys, unless every node has `--tenants-only`.

**Found by** an audit of the documents.

**Why the cluster cannot decide it.** That certificate is the right to all keys (A5), and only an operator hands it out. Take two clusters that have just got their first tenant. In one, other applications still use `client.pem`. In the other, a copy has leaked.

The nodes see the same certificate and requests in both. They must serve the first (W4), so they serve the second, until the operator says which it is.

**Test.** `nodes_that_serve_only_tenants_refuse_other_clients`.
