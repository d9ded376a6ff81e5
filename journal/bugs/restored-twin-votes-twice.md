# restored-twin-votes-twice

**As it stands:** open. A coordinator and a replacement on a copy of its disk can both vote, if they have one address and cannot see each other.

**Found by** reading, while [replaced-node-votes-twice](replaced-node-votes-twice.md) was fixed. It has not been shown on real processes.

**Cause.** The copy has the appointed disk's id, so it passes for a restart. The old machine stops within three seconds of reaching the new one under its name, so it must wake inside the partition.
One empty disk in 65,536 passes for the old one too, since a vote names only 16 bits of its disk.

**What a fix needs.** Acceptors that record each seat's latest boot, and name it in their answers.

**Test.** `two_boots_of_one_disk_cannot_both_complete_a_majority` is expected to fail.
