# force-recover-gives-up-live-machines

**As it stands:** fixed. `force-recover` declared running machines lost, and so aborted its own recovery again and again.

**Found by** an independent test of the operator's tools.

**Cause.** It gave up an absent log by its machine's name. That also took the votes of the machine's other nodes. And a running log there counted as blank if it took over one failure timeout to answer, which by reading could drop commits.

**Fix.** If another node of the machine has answered, the command gives up the log by its address, which matches no coordinator and no other log.

**Cost.** Nodes that speak only protocol 11 would ignore an address, so beside those the command does as before.

**Test.** `a_forced_recovery_does_without_a_log_and_keeps_the_rest_of_its_machine`. The dropped commits were not reproduced.
