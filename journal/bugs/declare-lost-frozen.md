# declare-lost-frozen

**As it stands:** partly fixed. A machine that has been frozen for half an hour or so is taken for dead. The command dials every address of the machine that status knows, and nodes also look for it among the controller's suspects.

**Cause.** Both looked only where the cluster state has a coordinator or a log.

**Tests.** `a_frozen_machine_that_is_neither_a_coordinator_nor_a_log_cannot_be_declared_lost`, and for a machine that only other nodes can reach,
`a_node_finds_a_machine_that_is_neither_a_coordinator_nor_a_log_and_is_cut_off_from_the_controller`. The earlier test had five machines, all of them coordinators.

**Cost.** None.

**Left.** Without a controller, status knows only the cluster state's addresses, so a frozen machine that holds only shards cannot be found. Nor can it then be named to the command.

**Second reader.** By reading, what is left is no bug: a machine that cannot be named to the command is refused, and not declared lost.

**Another reader,** on real processes. A frozen machine with only shards was refused at once, after a minute, and across two changes of controller. Without a controller it could not be named.

**What is left** is that reader's. A frozen process is known by its kernel taking connections. The other nodes leave about two a second in that queue (194 in 80 s, and 48 in 30 s for a coordinator), which holds 4,096.
Once it is full, the kernel says nothing, as if the machine were off. With the queue filled by hand, the command took the machine.
`a_frozen_machine_whose_kernel_takes_no_more_connections_cannot_be_declared_lost` is expected to fail.

No fix was tried. A refusal at another port would show that the host is up. But a dead node behind a firewall or a forwarded port looks the same, and could then never be declared lost.
