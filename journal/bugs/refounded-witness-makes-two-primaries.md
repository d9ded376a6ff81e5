# refounded-witness-makes-two-primaries

**As it stands:** fixed. A witness that had lost all its disks since a failover confirmed the replaced primary.

**Found by** an independent test of the fixes for standbys, on real processes.

**How it showed.** After a plain failover the witness was founded again. The old primary booted, and reached the witness but not the other site. Both sites acknowledged commits, and the old one's were lost.

**Cause.** A witness with no record objected to no primary.

**First fix.** A primary that is alone tells such a witness again. That left the time until it did, which has no bound if only the old primary reaches the witness.

**Fix.** A witness with no record confirms nobody, and takes only a claim that is *vouched for* (`Claim::Vouched`), by somebody who knows without it that the primary has not been replaced:

- `attach`, which writes the first record before it pairs the sites;
- a primary that its standby has just confirmed, which also covers a pair that an earlier release has left with no record;
- a primary whose present generation the witness had let go on alone, since it refused every failover from then on.

A forced failover beside such a witness goes on without it, as if it were silent.

**Cost.** A primary that has lost its standby, and has a recovery while its witness is being founded again, serves nobody until `standby detach --force`, as `status` advises.

**Left.** A standby can confirm its primary between the witness's consent and its own failover. The witness would have to be lost and founded again within that one command.

**Tests.** `a_blank_witness_that_hears_only_from_the_replaced_primary_does_not_confirm_it` and `a_witness_that_has_been_founded_again_is_told_of_the_failover` failed before. The mutants are `standby-blank-witness-*`.
