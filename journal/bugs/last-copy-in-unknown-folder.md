# last-copy-in-unknown-folder

**As it stands:** fixed. `status` names stores that are set aside or unknown whether or not the cluster is available, and so does the plan of a write-off.

**How it showed.** Two owners were down, and the third had lost its store's header, and so had moved it to `unknown-1`. `status` pointed to `force-recover`, whose plan said that no node had those keys. Neither named the folder.

**Cause.** Those steps came after the early return for an unavailable cluster, which is just when they matter. The plan knew only of stores that a node can open as its own.

**Tests.** `a_store_without_a_header_is_named_before_its_shards_are_given_up`, on real processes.
