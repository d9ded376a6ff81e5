# moved-log-displaces-teammate

**As it stands:** fixed. It lost an acknowledged commit, and took two old disks, a late log and a moved one.

**How it showed.** A second reader of [moved-log-beside-blank-one](moved-log-beside-blank-one.md) showed it in the simulator. In a power cut, the disk of a log that was behind went to another node on a teammate's machine, and an empty node took its address.
That teammate had the last copy of a commit, and started late. The recovery did not wait for it.

**Cause.** `LogSet::relocate` went by the machine's name first, so the moved log took the teammate's place.

**Fix.** It goes by the disk first, and by the machine only if no member's disk matches.

**Test.** `a_log_that_has_moved_to_a_teammates_machine_does_not_take_its_place` failed before, on six of six seeds. The mutant is `relocate-by-machine-first`.

**What it does not reach.** A generation whose log ran 3cd6cf4, and a disk that has lost its node id, give no hint. That, and a place that another disk has taken, was [moved-log-displaces-neighbour](moved-log-displaces-neighbour.md).

**Second reader.** Nothing found. The mutant compiles, and its story fails on three of three seeds. By reading: the new order can put two members on one machine, but `declare-lost` is never refused,
and a log that is declared lost is still heard if it answers within the failure timeout. Places are worked out afresh while a recovery waits, so a late member gets its own back.
