# one-certificate-many-clients

**As it stands:** open. A plain client's certificate that is used from many hosts counts as many clients, and so gets many shares.

**Found by** the work on [hostile clients](../hostile-clients.md).

**Cause.** A client is a certificate on a host, since many clusters have one certificate for all applications. Processes behind one NAT, in turn, count as one client.

A tenant's hosts do count as one. No fix has been tried for plain certificates, and no test shows it.
