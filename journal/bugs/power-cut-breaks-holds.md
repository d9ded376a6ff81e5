# power-cut-breaks-holds

**As it stands:** fixed. After a power cut, a hold of over 30 s could be broken for no reason. Its backup or change feed then lost commits that every log still had. 3cd6cf4 has the same code.

**How it showed.** By reading, and then in the simulator: "the logs had no memory for more than 5412 batches", of a hold that covered a few hundred.

**Cause.** A hold is broken when the logs keep more than one batch for each kilobyte of a node's memory. The distributor counted from the controller's trim point, which is stored nowhere.
After a power cut that is zero until the distributor has reported it and a heartbeat has brought it back. So it counted every batch that the cluster had ever made.
Nodes of 2 GiB pass that limit within an hour under load, or in days if idle. Few tests run for so long.

**Fix.** It counts from its own oldest [sample](trim-starts-over.md), if that is later (`distributor/holds.rs`).

**Test.** `a_power_cut_breaks_no_hold_in_a_cluster_that_has_made_many_batches` failed before, on three of three seeds. On five real nodes with a budget of 48 MiB, after 19,000 batches, 9d21692 broke a hold of 40 s the first time that all were killed.
With the fix, it stood through four such kills.

**Cost.** If no samples were stored, because the distributor ran 3cd6cf4 until the power cut, the batches from before the cut are not counted at first. Each counts for ten times its real memory.

**Second reader.** A hold was still broken if the samples were from an earlier upgrade that had been taken back, since 3cd6cf4 trims and leaves them as they are.
Samples that the trim point has passed are now ignored, as if there were none. `samples_from_an_earlier_upgrade_break_no_hold` failed before.

**Another reader,** by running a random story on 50 seeds: holds that stood or had moved, up to three power cuts of some machines or all, staggered starts, and samples kept or lost.
In about three of ten, the cluster had made more batches than the limit. No hold was broken, and each feed had every commit.
