# declared-lost-is-forgotten

**As it stands:** partly fixed. A declaration of loss is only in memory until the cluster can commit. If the next controller has restarted since, or the command did not reach the present one, the machine is expected again. `status` then lists it, and `salvage load` refuses until the command is repeated. Nothing is lost.

**Found by** two of about 26,000 fresh seeds, at 208e7036.

| seed | what the trace shows |
|---|---|
| 770012147 | Two machines are declared lost at 3.25 s, while shards have no copy. All nodes restart between 3.31 and 3.57 s. The runbook already named that case |
| 1799597699364565 | One is declared lost at 7.91 s. The recovery ends at 8.16 s, and storage is still behind. All five nodes that were told then stop, and the controller is elected again with an empty memory. The runbook promised too much here |

**Cause.** A declaration lasts by striking its machine from the stored lists of nodes and keepers. Until then it lives in the directives, which a controller inherits from its own node and then sends to all others.
Nodes pass declarations on among themselves only until the next generation.

**Fixed.** Neither seed shows this, but a story does. The controller dropped a declaration within 200 ms if no shard or coordinator named the machine, and stored the lists only within 500 ms.
So one change of controller was enough, with no restart. It now keeps the declaration while a stored list names the machine, or is unread.
The test is `a_declaration_outlives_a_controller_that_has_yet_to_store_it`.

**The simulator's check takes every declaration as lasting,** so about one fresh seed in 13,000 can fail, and one run of CI in sixteen. 405b7300 allowed a repeat of the command, which was weaker, and is undone.
`a_declaration_outlives_the_election_of_a_node_that_has_restarted_since` shows the bug, as a known failure.

| option | why not |
|---|---|
| Each node keeps declarations on disk | An old disk would bring back one that has expired |
| Any node tells a new controller what it remembers | So could a node that was cut off while the machine joined again. A stale declaration lets fallback servers drop shards, and hides rows that are set aside. To forget costs only a repeated command |
| `salvage` passes over an unheard node that is neither in `missing` nor a server in use | Tried as a guess, and both seeds ran as before |

A whole fix would name the lost *disks*, which never come back, and could then be stored and passed on freely. It needs a new stored format, and a way to learn their ids while the cluster is down.
