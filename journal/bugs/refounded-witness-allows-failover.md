# refounded-witness-allows-failover

**As it stands:** fixed. A witness that had lost all its disks allowed a failover that dropped more than `--max-lag`.

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The link between the sites was cut, and the primary went on alone. The witness was founded again, and the primary was lost. A plain `failover` dropped over 15 s of commits.

**Cause.** A witness with no record took the standby to be close. A primary says only once that it is alone.

**Fix.** No record is no consent. The command says so, and `--force` goes on.

**Cost.** A failover needs `--force` if the primary is lost before it has first told the witness anything, a moment after `attach`.

**Test.** `a_witness_that_has_been_founded_again_lets_no_failover_through` failed before on ten seeds of ten.
