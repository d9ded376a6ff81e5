# feed-places

**As it stands:** fixed. A node's feeds are shared out like its memory, and changes of holds are counted apart.

**Cause.** Feeds and holds had 64 places between them, first come first served. A reader keeps its feed open while it moves its hold. And clients asked only the owners of the first key and of the map.

**Fix.** There are 128 places for feeds, so that one connection, whose share is a half, still gets the 64 that were promised. Holds have 64 of their own. A client that is dropped eight times in a row tries every node that status lists.

**Tests.** `one_connection_leaves_change_feeds_for_others` and `every_node_serves_its_64_feeds_although_they_have_holds`, in the simulator.

**Cost.** Several clients together can make a node read the logs for twice as many feeds. Their memory is bounded as before.

**Second reader.** `one_connection_leaves_change_feeds_for_others` now also runs on real processes. It fails on 3cd6cf4, and passes. Its feeds of the future are now refused, so the sharing rests on the story of the same name.
