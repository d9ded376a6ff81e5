# declare-lost-frozen

**As it stands:** fixed. The command dials every address of the machine that status knows, and nodes also look for it among the controller's suspects.

**Cause.** Both looked only where the cluster state has a coordinator or a log.

**Tests.** `a_frozen_machine_that_is_neither_a_coordinator_nor_a_log_cannot_be_declared_lost`, and for a machine that only other nodes can reach,
`a_node_finds_a_machine_that_is_neither_a_coordinator_nor_a_log_and_is_cut_off_from_the_controller`. The earlier test had five machines, all of them coordinators.

**Cost.** None.

**Left.** Without a controller, status knows only the cluster state's addresses, so a frozen machine that holds only shards cannot be found. Nor can it then be named to the command.

**Second reader.** By reading, what is left is no bug: a machine that cannot be named to the command is refused, and not declared lost.
