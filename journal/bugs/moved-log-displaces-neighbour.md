# moved-log-displaces-neighbour

**As it stands:** fixed. It is what the fix of [moved-log-displaces-teammate](moved-log-displaces-teammate.md) left. It lost an acknowledged commit, and took two old disks, a late log and a moved one. What is left of it is [a known issue](../../docs/known-issues.md).

**How it showed.** By reading, and then in the simulator. As in that bug, a log that was behind moved to the machine of a teammate, which had the last copy of a commit and started late.
But the moved disk could not take its own place: one of the old disks had moved there. So would one that gives no hint, having lost its node id or run 3cd6cf4.

**Cause.** Among the places that were not the disk's own, `LogSet::relocate` still put the machine's name before the rule that a silent member is waited for.

**Fix.** A log takes another member's silent place only if no place is left whose address has been taken. The machine's name only breaks ties.
So while a member is late, some silent place stays open, and the recovery waits.

**Test.** `a_log_without_a_place_of_its_own_does_not_take_that_of_a_late_one_on_its_machine` failed before, on three of three seeds. The mutant is `relocate-by-machine-before-silence`.

**Cost.** A log without a hint that changes its address but keeps its machine's name, in a power cut in which a teammate is erased, is no longer found by that name. So is any such log beside two that are erased.
`status` then advises `declare-lost`, and `readdress` asks for a node at the old address, which may be empty.

**Second reader.** No way to lose a commit was found: the new order only leaves more silent places open. Both cases of the cost were played once.
The cluster waits, `status` names the log's old address, and `declare-lost` of its machine ends the wait, although that machine is up. With no erased teammate, a log without a hint is still found.

**Another reader,** by running 200 random moves of a team's disks. The rule could be outrun, and a commit lost: [blank-reply-outruns-survey](blank-reply-outruns-survey.md).
