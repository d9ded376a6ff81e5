# story-draws-seeds-of-one-side

**As it stands:** fixed. A story of late nodes failed on 4 seeds of 57, by a fault of its own.

**Found by** an audit of the stories: `late_nodes_that_are_past_the_branch_point_stay_out_and_their_history_is_taken_back` failed on seeds 18, 26, 38 and 50.

**Cause.** Its cluster file names five of thirteen machines at random. On seed 18 all five were of the history that `history choose` superseded, so a new client was refused. On seed 50 all five were off, so `force-recover` found no node.
Both refusals are right: the command says to put a node of the chosen history first in the file, and so does the runbook.

**A wrong guess** was that the command returned before the superseded nodes had heard. Waiting for that changed nothing.

**Fix.** The story edits the file as advised, and only if it names none of those nodes. If `force-recover` finds fewer than three machines, as on seed 68, it names the others. It plays 40 seeds, for four, and again has a new client read after the late nodes are back.
