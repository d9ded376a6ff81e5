# blank-reply-outruns-survey

**As it stands:** fixed. It is what the fix of [moved-log-displaces-neighbour](moved-log-displaces-neighbour.md) left. It lost an acknowledged commit, and took two old disks, a late log, and a moved one without its node id.

**How it showed.** A second reader of that fix shuffled a team's disks over ten addresses in a power cut, and started the nodes in any order. It was one seed of 200.

**Cause.** While two members' addresses are silent, a moved log without a hint may take either place. If an empty node then starts at the other, the log must go there instead, so that the late member is waited for.
But the controller learned of that node by a survey, once a second. The node's blank reply to the seal came first, and completed the team.

**Fix.** A blank reply counts at once as a survey's word that the address is taken. A seal ends only if the logs' places still stand after its last reply (`controller/recovery.rs`, `moved_logs.rs`).

**Test.** `a_log_that_has_moved_gives_up_the_place_of_a_late_one_when_its_own_turns_out_blank` fails without it, and so does that seed. The mutant is `relocate-ignores-blank-reply`.

**Cost.** None beyond that of the earlier fix, which no longer depends on timing. No message or format changes.

**What it does not reach.** An empty node at a member's address counts as that member's erased disk, even if the real one is only late at another address. Beside two old disks that is a third fault.
Two more of those 200 seeds lost their last commit so: the good disk was late at the address of an old one, which had moved on. The controller then sees just what it sees in [moved-log-beside-blank-one](moved-log-beside-blank-one.md).

**Why no system could.** Take a team A, B, C, D, and a power cut. In one world a commit is on A, B and C. Then A's and B's disks go back to just before it, C's is off, and an empty node runs at C's address.
In the other, that commit was never sent, and C's disk is erased. Every running process has the same disk and gets the same messages in both, for as long as C's disk stays off.
The first needs the cluster to wait. The second has one fault, and needs it to go on by itself. An old disk is byte for byte one that was never written further, so no label helps, and a fifth copy only moves the count.
Losing a commit so takes all three of its copies.

**Second reader,** by running 200 other shuffles: two disks old or erased, nodes late or restarting during the seal, and no other node at the good disk's address. None lost a commit, and 39 failed when blank replies were ignored.
18 waited either way, and with the fix all of them after the good disk had moved too. That is the cost of the earlier fix.

The two seeds above were played again, and break no promise. In both, all three addresses that had acknowledged the commit were answered for by an old or an empty disk, and the good one was off. The promise is for two.
To wait there would undo moved-log-beside-blank-one. The guide now says that an empty node at a moving one's address counts as a lost disk.
