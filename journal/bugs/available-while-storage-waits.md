# available-while-storage-waits

**As it stands:** partly fixed. For 2 s after a restart or a new controller, `status` said available although storage was too far behind to be read.

**Found by** a review of status.

**Cause.** A lag counted only once it had lasted for 2 s, since versions leap at a recovery and reports are a moment old. A new controller, and each new boot, began that count again.

**Fix.** Only a store that this controller has seen keep up gets those 2 s.

**Left.** Until the distributor has reported to it, a new controller judges only the holders of the shard map. A store that restarts blank counts for about 200 ms. Three lagging destinations of one move make `status` say unavailable.

**Test.** `only_a_store_that_has_kept_up_is_excused_a_moment_of_lag`.
