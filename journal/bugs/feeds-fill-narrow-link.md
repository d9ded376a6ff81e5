# feeds-fill-narrow-link

**As it stands:** open. On links of about 10 Mbit/s, a change feed that is megabytes behind hardly advances, and sound nodes are taken for failed while it tries. No answer is wrong.

**How it showed.** In the simulator, once [log-copies-narrow-link](log-copies-narrow-link.md) was fixed and its test got as far as reading 20 MB of held rows at 12 Mbit/s. They had not come after 30 s. There was a recovery, and status called shards unavailable.
With no log lost and nothing to copy, three seeds of three failed too. At 100 Mbit/s all three passed. We have not seen it on real nodes.

**Cause,** by reading. A stream may have 2 MB on its way, and a megabyte in a queue delays heartbeats by 0.7 s on such a link. A cursor asks further logs when an entry is some milliseconds late, and a client leaves a node
that is silent for a second. What they abandon still fills the link.

**What a fix needs.** A stream's window would have to follow the link, as the pieces of a copied log do. That is the path of every commit to storage, and it has not been tried.

**Test.** `large_held_commits_are_copied_on_a_narrow_network` is expected to fail, at its feed.
