# copy-outlives-its-original

**As it stands:** fixed. A node that had been taken for a copy got no shards although its original was gone for good.

**Found by** the simulator, on seed 810008896 of 262b3e54. Shards stayed at two copies.

**Cause.** The verdict of [erased-clone-takes-logs](erased-clone-takes-logs.md) lasted for the copy's whole boot.

**Fix.** It ends once the original has been gone for `--replace-after`. The copy then passes for a disk that has moved.

**Test.** `a_copy_takes_shards_once_its_original_has_long_been_gone` failed without the fix.
