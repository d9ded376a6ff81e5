# salvage-asks-for-declared-machine

**As it stands:** fixed. `salvage load` and `salvage list` asked for a machine to be declared lost that had been declared already.

**Found by** reading, after a lead from the simulator, whose check 815ed688 had eased. In the four seeds of 150 that fail without that commit, the machine had been destroyed and never declared, so the refusal was right. The simulated operator now declares it once, and a refusal that names a declared machine fails the run.

**Cause.** They waited for each silent node in `status`. That goes on listing a lost one for as long as the shard map or the coordinators name it, as when it owns a shard that has not been written off.

**Fix.** `status` says which machines are declared lost, and those are not waited for. The field needs protocol 12.

**Test.** `a_load_does_not_wait_for_a_machine_that_has_been_declared_lost` failed before.
