# readdress-escapes-witness

**As it stands:** fixed. After `readdress` of the primary, the witness allowed a failover, and both sites served for good.

**Found by** an independent test of the standby, on real processes.

**How it showed.** A failover without `--force` dropped a commit of ten seconds before.

**Cause.** A site that may be a clone forgot its witness without telling it.

**Fix.** It forgets only the other site. So it needs the witness's confirmation, and soon tells it that it goes on alone.

**Test.** `a_primary_that_has_moved_to_other_addresses_keeps_its_witness`.

**Cost.** A clone that cannot reach the witness serves nobody until `standby detach --force`. One that can makes the witness refuse failovers until the original's next word, which comes every `--max-lag`.
