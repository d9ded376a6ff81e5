# readdress-refuses

**As it stands:** fixed. A recovery finds logs that have moved, and `readdress` sees coordinators whose addresses others have taken.

**How it showed.** After a power cut, one log came back at another address: the recovery waited for it, and `readdress`, `declare-lost` and `force-recover` all refused. Or ten nodes came back at each other's addresses: status advised `readdress`, which said that it was not needed.

**Cause.** A recovery dialled only a log's old address. `readdress` took the coordinators for stuck only if one's address was silent.

**Fix.** A recovery that has waited for a second looks for its logs as in [readdress-misses-retired](readdress-misses-retired.md), and seals them where they are. A log that has moved takes the place of the member of its machine,
or else of one whose address another node has taken, and only then of a silent one (`LogSet::relocate`). So no member that might still answer is counted as having answered.
`readdress` also runs when three coordinators' addresses are answered by nodes that were none.

**Not chosen.** Letting `readdress` run for a moved log. With a working quorum the controller could choose a new generation meanwhile, whose commits the new founding would drop.

**Tests.** `logs_that_move_in_a_power_cut_are_found` and `nodes_that_take_each_others_addresses_are_readdressed`, and both cases on real processes.

**Cost.** None. A sibling: [moved-coordinator-waits](moved-coordinator-waits.md).

**Found by a second reader.** A log that was still loading could not say what it held, so its address counted as taken, and a moved log could take its place. The recovery then did not wait for it, and beside two old disks lost an acknowledged commit.
A node at a member's address now keeps that place until it has said what it holds. `a_log_that_has_moved_never_takes_the_place_of_one_that_is_loading` failed before.
