# declare-lost-frozen

**As it stands:** fixed. Silence no longer passes for death: the command goes on only if the machine's ports refuse connections, or the operator names it with `--assume-gone`.
[Signs of life](../signs-of-life.md) has the rule. It replaces the datagrams that are told of below, and `a_machine_that_is_frozen_for_long_behind_a_firewall_cannot_be_declared_lost` now passes.

**How it showed.** At first, the command took a frozen machine that held only shards.

**Cause.** Both looked only where the cluster state has a coordinator or a log.

**Tests.** `a_frozen_machine_that_is_neither_a_coordinator_nor_a_log_cannot_be_declared_lost`, and for a machine that only other nodes can reach,
`a_node_finds_a_machine_that_is_neither_a_coordinator_nor_a_log_and_is_cut_off_from_the_controller`. The earlier test had five machines, all of them coordinators.

**Cost.** None.

**Left.** Without a controller, status knows only the cluster state's addresses, so a frozen machine that holds only shards cannot be found. Nor can it then be named to the command.

**Second reader.** By reading, what is left is no bug: a machine that cannot be named to the command is refused, and not declared lost.

**Another reader,** on real processes. A frozen machine with only shards was refused at once, after a minute, and across two changes of controller. Without a controller it could not be named.

**Frozen for long.** That reader found this. A frozen process is known by its kernel taking connections. The other nodes leave about two a second in that queue (194 in 80 s, and 48 in 30 s for a coordinator), which holds 4,096.
Once it is full, the kernel says nothing, as if the machine were off, and the command took the machine.

**Its fix,** by a **second reader.** A running kernel refuses connections to a process that is gone. So if the port is silent, the command sends datagrams to it, which a running kernel refuses too.
If they are refused and the port is still silent, the machine counts as running. It keeps no state, and changes no message.

`a_frozen_machine_whose_kernel_takes_no_more_connections_cannot_be_declared_lost` was expected to fail, and passes. With `somaxconn` at 16, the nodes filled the queues of two frozen ones by themselves in 40 s.
The old command took the one that it was tried on, and the new one refused both. It took a machine for which all packets were dropped. Nobody else has read this fix.

**Its cost.** The command takes 2 s longer for a machine that is off. A dead node looks frozen if only its TCP port is filtered, or forwarded by a gateway. `--behind-gateway` skips this one check.

**What that left.** If a firewall drops the datagrams or their refusals, nothing that the command sends is answered: `a_machine_that_is_frozen_for_long_behind_a_firewall_cannot_be_declared_lost` failed.
Three more ways to find a sign of life were weighed, and none was built:

- Remember that a node was frozen until its port refuses. One that is then switched off could never be declared lost.
- Use a waiting connection again, and do not dial anew. That changes how every node reconnects, in code that the simulator does not run. Commands and older clients would still fill the queue, only more slowly.
- Have each node keep one connection to a frozen peer, with TCP's keepalive, and answer `Seek` by it. That passes any firewall, until those nodes restart.

**Second reader** of the datagrams and their tests, by reading only. They can only add refusals, and the tests are as strict as the one before.
