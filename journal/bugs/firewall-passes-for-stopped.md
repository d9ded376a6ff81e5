# firewall-passes-for-stopped

**As it stands:** fixed. A firewall's refusal made a running machine pass for stopped, so `force-recover` dropped its commits.

**Found by** an independent test of the commands that can lose data, on real processes.

**How it showed.** A `reject` rule parted a cluster in two. On the smaller side, `force-recover --yes` said that three running machines had stopped, and went on with no `--assume-gone`. Their confirmed writes were dropped when the rule was removed.

**Cause.** The [test of life](../signs-of-life.md) took `ECONNREFUSED` for a kernel's word that nothing listens. Linux gives the same error for an ICMP "port unreachable", which is what a firewall sends by default.

**Fix.** A port counts as closed only if the refused socket has received a TCP segment, which is then the reset (`is_closed` in `runtime/src/real/tcp.rs`). Anything else is silence, and so is a kernel that does not count segments.

**Test.** `a_port_that_a_firewall_rejects_is_not_closed`. `a_machine_whose_firewall_forges_resets_does_not_pass_for_stopped` failed before the second fix.

**Cost.** A stopped machine behind such a firewall must be named in `--assume-gone`.

**What was left.** Take a run in which a node is killed, and one in which a firewall answers every packet for it with the reset that its kernel would send. Every other process gets the same packets in both, so no test can tell them apart.
The same goes for a stale name whose old IP address now belongs to a host with nothing on that port. The one remedy is to ask for `--assume-gone` for every absent machine, even one that the operator has just stopped.

**Second fix.** No reset from another computer counts. A port is closed only if it is on the caller's own computer and can be bound, which no firewall can forge. The command must find that itself, since a witness of protocol 11 still believes resets.
So on real machines every absent one must now be named. We had shied from that, since a flag that is always needed is always passed. But it is a claim about one machine, which a script cannot make by accident.
