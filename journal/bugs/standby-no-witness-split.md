# standby-no-witness-split

**As it stands:** a limit. After `failover --yes` without a witness, an old primary that runs and hears nothing goes on serving, and all that it commits is dropped.

**Found by** reading, in the design of [the standby](../standby.md).

**Why no system can prevent it.** Take two runs: in one the standby is destroyed, and in the other it is cut off and made the primary. The old primary gets the same inputs in both.

It must go on in the first, or a standby would only add a way to fail. So it goes on in the second. Only a third party can tell the two apart: the witness, or the operator, whose `--yes` says that the old primary has stopped.

**Why a failover drops commits at all.** A commit that does not wait for the standby is acknowledged while only the primary has it. If that site is lost just then, no other has it. `wait_for_standby` closes that, for a round trip between the sites.

**Test.** `a_primary_that_is_cut_off_stops_before_its_witness_lets_the_standby_begin` has the case with a witness.
