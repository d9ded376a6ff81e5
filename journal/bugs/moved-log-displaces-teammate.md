# moved-log-displaces-teammate

**As it stands:** fixed. It lost an acknowledged commit, and took two old disks, a late log and a moved one.

**How it showed.** A second reader of [moved-log-beside-blank-one](moved-log-beside-blank-one.md) showed it in the simulator. In a power cut, the disk of a log that was behind went to another node on a teammate's machine, and an empty node took its address.
That teammate had the last copy of a commit, and started late. The recovery did not wait for it.

**Cause.** `LogSet::relocate` went by the machine's name first, so the moved log took the teammate's place.

**Fix.** It goes by the disk first, and by the machine only if no member's disk matches.

**Test.** `a_log_that_has_moved_to_a_teammates_machine_does_not_take_its_place` failed before, on six of six seeds. The mutant is `relocate-by-machine-first`.

**What it left.** A generation whose log ran 3cd6cf4, and a disk that had lost its node id, gave no hint. That, and a place that another disk has taken, was [moved-log-displaces-neighbour](moved-log-displaces-neighbour.md).
Such a log could still take a late member's place if its own address was silent too. `status` then named only the machine that was gone, and to declare that lost dropped the late member's commit.
Now each segment [names the boot that wrote it](foreign-log-counted.md). `a_log_that_has_moved_without_its_identity_takes_its_own_place` fails without that, and the mutant is `relocate-ignores-writer`.

**What no system could reach.** The last generation before an upgrade has segments that name nobody. If such a log also moves and loses its identity, its folder is the same whichever of two silent members it was.
The cluster waits then, and only `declare-lost` beside two old disks can drop a commit.

**Second reader.** Nothing found. The mutant compiles, and its story fails on three of three seeds. By reading: the new order can put two members on one machine, but `declare-lost` is never refused,
and a log that is declared lost is still heard if it answers within the failure timeout. Places are worked out afresh while a recovery waits, so a late member gets its own back.
