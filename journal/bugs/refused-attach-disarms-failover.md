# refused-attach-disarms-failover

**As it stands:** fixed. After an `attach` that was refused, a standby was called ready, but its witness refused every failover.

**Found by** an independent test of the operator's tools, on real processes, with an `attach` during an import.

**Cause.** `attach` tells the witness that the primary is alone for good, and only then has the primary change its record, which that refuses while keys are locked.
The order must stay: otherwise the old standby could fail over with the witness's consent, beside a primary that the witness confirms under the new attachment.

**Fix.** The command looks at the primary's locks first. It can still be interrupted between the two steps, as can `detach`. So `standby status` asks the witness, calls such a standby not ready, and says to run the command again.

**Cost.** `status` takes up to a second longer if the witness does not answer. The metrics do not show this state.

**Test.** `an_attach_that_is_refused_leaves_the_standby_able_to_fail_over` and `a_standby_that_an_interrupted_command_has_given_up_is_not_called_ready` failed before.
