# moved-coordinator-waits

**As it stands:** open. Nothing is lost, and status now advises `readdress`, which cures it. But the guide promises that one or two nodes may move with no command.

**How it showed.** By reading, beside [readdress-refuses](readdress-refuses.md), and then in the simulator: `a_coordinator_that_moves_in_a_power_cut_needs_no_command`, which is expected to fail.

**Cause.** After a power cut every coordinator must answer, and is asked at the address in the cluster state. There is no controller that could look for it.

**What a fix needs.** The moved node must tell the others where its disk is, and they must ask it there. One member must never be counted both there and at its old address, so the model check has to cover it. It has not been tried.
