# unfinalized-sites

**As it stands:** open. Four things fail between upgrading a site and finalizing both.

**Found by** an independent test of the standby's fixes, in an upgrade from 252a0406.

- An upgraded primary serves nobody if its witness is down and its standby is not upgraded, since old nodes cannot confirm it.
- `failover --force` without the witness gives a primary that serves nobody until `detach --force`, and a primary refuses `import`. Requests go in the cluster version, which lacks the fields for both.
- An old client cannot read a feed's position that a new one has saved at a paired site.
