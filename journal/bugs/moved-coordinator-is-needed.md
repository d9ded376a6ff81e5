# moved-coordinator-is-needed

**As it stands:** open. In two cases, one or two coordinators at new addresses still need `readdress`, which `status` advises. Nothing is lost. The guide promises that no command is needed.

**How it shows.**

- Fewer than three coordinators stay where they were: one of three machines moves, or two of four. No recovery is then possible, with or without a power cut.
  `one_of_three_coordinators_that_moves_needs_no_command` is expected to fail.
- By reading: it moves in a power cut, and its disk has been replaced since the coordinators last changed. The cluster state does not know that disk.

**Cause.** Every change needs three votes, and [a moved disk never votes](moved-coordinator-waits.md), since it may be a copy.

**What a fix needs.** None of this has been tried. One moved disk of three could vote safely, since any two quorums would share a member that has stayed, and the controller would have to count it when it appoints the next.
Two of four cannot: the two copies with one member, and the two originals with the other, are both quorums. For a replaced disk, the controller could appoint the same coordinators anew, at the price of an election after each replacement.

**Second reader.** Where two move, of three or four, no fix is possible. Say that A and B stay, and the disks of C and D turn up elsewhere. They cannot tell that from copies, with the real C and D beyond a cut, and those
may have copies of A and B beside them. Both sides then see just what the promise describes, so if it is kept both go on, and there are two histories. With three it is the same: A with copies of B and C, and B with copies of A and C.
Only an operator knows that the originals have stopped, and `readdress` is how that is said.

One of three could be done, and has not been. The shortest way is to treat the member as declared lost, so that the other two appoint anew. But that quorum of two need not meet the quorum of one
that is left when an operator has declared two lost, so it makes a mistaken `declare-lost` worse. It needs the model check first. What it would save is one command.

**A moved disk was appointed twice,** which is fixed. With fewer than five other machines, the controller appointed the moved node as a spare, and kept the member at its old address until that machine was declared lost.
If all nodes moved in that time, `readdress` found one disk for two members, and refused. The old member now goes in the same change, so the seats are as many as before. If the moved disk was only a copy, that is an ordinary replacement.
`a_coordinator_that_has_moved_holds_one_seat_so_all_can_move_again` failed before. The refusal stays for the cluster states of earlier releases.
