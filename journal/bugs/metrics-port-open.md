# metrics-port-open

**As it stands:** fixed. The metrics port showed each tenant's name, hosts, traffic and size to anyone.

**Found by** a reading of the guide against the promises.

**Cause.** The port has no TLS, and showed what a tenant's certificate may not ask.

**Fix.** A node with TLS leaves all that out of `/metrics` and its console. Operators see it in `top` and `ledgerline console`.

**Cost.** To scrape those series takes `--metrics-name-clients`. The nodes' own figures are still open, for Prometheus and health checks.

**Test.** `the_metrics_port_of_a_cluster_with_certificates_names_no_client` failed before.
