# unfinalized-sites

**As it stands:** fixed. Four things failed between upgrading a site and finalizing both.

**Found by** an independent test of the standby's fixes, in an upgrade from 252a0406.

**Causes and fixes.** Each relied on protocol 12 too early.

- A primary whose witness was down served nobody, since old nodes cannot confirm it. It now gets a read version from such a standby as a client, and checks that site's record itself.
- `failover --force` without the witness gave a primary that served nobody, and a primary refused `import`. The cluster version lacks the fields for both, so those requests go in the newest version that the controller speaks.
- An old client could not read a position that a new one had saved. Positions get their local mark only once the upgrade is finalized.

**Cost.** Until then a position is checked as 252a0406 checks it.

**Test.** The stories in `standby/unfinalized.rs`. That of the confirmation passes without the fix too, since the simulator's old nodes know the new request.
