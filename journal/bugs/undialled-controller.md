# undialled-controller

**As it stands:** fixed. A controller that took no new connections, beside one hung disk, stopped commits for as long as that lasted.

**How it showed.** In the wide check of progress, on one seed in over a thousand. Two sound machines lost their heartbeats' connections, and could not dial the controller again. It took them for down,
and so tried a log on the hung disk again and again.

**Cause.** A stuck controller resigns if another coordinator reaches machines that it cannot, by their probes. But heartbeats have connections of their own, and the probes still passed on older ones.

**Fix.** It also resigns if commits are stuck while two coordinators have been down for 3 s, although no coordinator finds its link to them broken (`controller/resignation.rs`).

**Test.** `a_controller_that_two_machines_cannot_dial_resigns_if_a_third_has_a_hung_disk` failed before.

**Cost.** If two coordinators answer probes but can dial nobody, a recovery that takes over 3 s may have to begin again under another controller.

**Second reader.** We only read it, and ran its story. Resigning is always safe, and this rule needs stuck commits, so it cannot depose a controller whose cluster works.
