# refounded-witness-makes-two-primaries

**As it stands:** partly fixed. A witness that has lost all its disks since a failover confirms the replaced primary, until the new one has told it of the failover again.

**Found by** an independent test of the fixes for standbys, on real processes.

**How it showed.** After a plain failover the witness was founded again. The old primary booted, and reached the witness but not the other site. Both sites acknowledged commits, and the old one's were lost.

**Cause.** A witness with no record objects to no primary, and the new primary said only once that it goes on alone.

**Fix.** A primary that is alone already asks the witness many times a second what it knows. If that is nothing, it now says it again, within about half of `--max-lag`.

**What stays.** If the old primary reaches the blank witness first, and not the other site, it serves until the new one reaches the witness. It cannot tell that witness from one that nobody has told anything yet.
To close this, `attach` would have to write the first record, and a primary would have to refuse a witness without one. That has not been tried: pairs that an earlier command has attached may have no record.

**Tests.** `a_witness_that_has_been_founded_again_is_told_of_the_failover` failed before. `a_blank_witness_that_hears_only_from_the_replaced_primary_does_not_confirm_it` is expected to fail.
