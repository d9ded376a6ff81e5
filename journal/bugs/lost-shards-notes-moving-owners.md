# lost-shards-notes-moving-owners

**As it stands:** fixed, in the test. The scenario `lost-shards` could expect the loss of a shard that had just moved to a survivor.

**Found by** playing every scenario at 583ec2c8. It failed once in 29 runs, with seed 796410484: "8 keys are wrong after the write-off". `force-recover` had not listed those keys.

**Cause.** Five seconds after its load, it took two to three seconds to note each key's owners, in key order. Balancing begins six seconds after a load in key order.
That run's `status` shows a megabyte leave each of three nodes just then, one of them a victim, and the eight keys were among the first to be noted.
The run did not keep their values, so that they survived is inferred.

**Fix.** It waits 15 s, as `salvage` does. Its demands are unchanged.
