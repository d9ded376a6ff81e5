# rival-failovers-unnamed

**As it stands:** open. Without a witness, after four failovers in turn at two sites that hear each other only late, both can be primaries of one epoch. A commit of one is then neither at the other, nor among the versions that it calls dropped.

**Found by** the full model check: `scripts/model-check a_switchover_loses_nothing` fails in two seconds, also at eca5f8b1. It allows five commands, and the suite's check only four. The model with a witness passes, but allows three.

**A wrong guess** was that the model only picks the wrong one of two such primaries. With the later one picked, it fails still: that site hears of the other and stops, with a commit that the remaining primary has yet to hear of.
We have not checked whether that news then names the commit, so `was_dropped` may be wrong only until it arrives, or for good.

**Test.** Only that model. No story or real process has shown it. It lies within [the split that a witness prevents](standby-no-witness-split.md).
