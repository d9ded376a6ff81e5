# firewall-passes-for-stopped

**As it stands:** partly fixed. A firewall's default `reject` no longer passes for a stopped node, but one that is set to forge resets still does.

**Found by** an independent test of the commands that can lose data, on real processes.

**How it showed.** A `reject` rule parted a cluster in two. On the smaller side, `force-recover --yes` said that three running machines had stopped, and went on with no `--assume-gone`. Their confirmed writes were dropped when the rule was removed.

**Cause.** The [test of life](../signs-of-life.md) took `ECONNREFUSED` for a kernel's word that nothing listens. Linux gives the same error for an ICMP "port unreachable", which is what a firewall sends by default.

**Fix.** A port counts as closed only if the refused socket has received a TCP segment, which is then the reset (`is_closed` in `runtime/src/real/tcp.rs`). Anything else is silence, and so is a kernel that does not count segments.

**Test.** `a_port_that_a_firewall_rejects_is_not_closed`. For what is left, `a_machine_whose_firewall_forges_resets_does_not_pass_for_stopped` is expected to fail.

**Cost.** A stopped machine behind such a firewall must be named in `--assume-gone`.

**What is left.** Take a run in which a node is killed, and one in which a firewall answers every packet for it with the reset that its kernel would send. Every other process gets the same packets in both, so no test can tell them apart.
The same goes for a stale name whose old IP address now belongs to a host with nothing on that port. The one remedy is to ask for `--assume-gone` for every absent machine, even one that the operator has just stopped.
We have not done so: it would refuse the runbooks' own commands, and a flag that is always needed is always passed. The plan that the operator confirms says what the verdict rests on.
