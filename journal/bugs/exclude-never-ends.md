# exclude-never-ends

**As it stands:** fixed. The coordinators are appointed anew when a member's machine has another name, and not only when an address changes.

**Cause.** `controller/succession.rs` compared addresses alone, so the cluster state kept the dead machine's name. `declare-lost`, and what status advises after a power cut, went by that name too.

**Test.** `a_coordinator_that_was_replaced_at_its_own_address_leaves_no_name_behind`. In the simulator a machine's name is part of its address.

**Cost.** One change of coordinators, and so an election, after such a replacement.

**Second reader.** Its test passes on a loaded host. Nothing else was tried.
