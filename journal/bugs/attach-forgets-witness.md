# attach-forgets-witness

**As it stands:** fixed. A standby that was detached and attached again had no witness, although `attach` says that it takes the last one. A failover over a cut link then made two primaries, and lost a commit.

**Found by** an independent test of the operator's tools, on real processes, by following the guide's steps for a restore.

**Cause.** `detach` clears the primary's witness, and `attach` looked only at the primary's record.

**Fix.** After a `detach`, it takes the witness from the standby's own record. It says so if the sites get none, as when the standby is a new cluster.

**Cost.** To give up a witness now takes `attach --no-witness`. Without that, `attach` refuses while the last witness does not answer.

**Test.** `a_standby_that_is_detached_and_attached_again_keeps_its_witness` failed before.
