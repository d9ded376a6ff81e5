# foreign-log-counted

**As it stands:** fixed. No foreign commit was ever served.

**How it showed.** By reading, and then in the simulator, with another cluster's log segments copied into a node's folder.

- If that cluster had had more recoveries, its watermark passed for this one's. The next recovery waited for ever: "the logs end at batch #23, but batch #1049 was committed". `status` advised `force-recover`.
- If it had had fewer, its segments were reused or removed at the first trim.
- A log of this cluster that had lost its identity could not tell which member it was: [moved-log-displaces-teammate](moved-log-displaces-teammate.md).

**Cause.** A segment named only generations. One that the cluster state did not list was taken for an attempt to recover, or for one that had been trimmed.

**Fix.** A segment's name, of version 4, gives the founding and the boot that wrote it. Of another founding's segments, only the current generation raises the watermark.
Those of a founding that is no ancestor, as another cluster's or a clone's, are never reused or removed, and the node's log names them.

**Test.** `segments_of_another_cluster_are_neither_counted_nor_erased`. The mutants are `log-counts-foreign-segments` and `log-erases-foreign-segments`.

**Cost.** Segments of version 3 name nobody, and pass for the node's own, as before. A clone takes its original's segments for an ancestor's, so it trims any that are put into its folder later, though it does not count them.
