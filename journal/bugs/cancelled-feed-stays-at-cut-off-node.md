# cancelled-feed-stays-at-cut-off-node

**As it stands:** fixed. A reader that cancelled `next` within a second never left a silent node.

**Found by** an independent test of clients and layers.

**How it showed.** With one node cut off from the others, a quarter of the readers got nothing for 30 s.

**Cause.** The timer of silence and the backoff lived in the future of `next`.

**Fix.** The feed keeps the step that is under way, and the next call goes on with it.

**Test.** `a_feed_leaves_a_node_that_is_cut_off_however_often_its_reader_cancels`.

**Cost.** One allocation for each reply.
