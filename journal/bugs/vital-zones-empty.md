# vital-zones-empty

**As it stands:** fixed. It is `null` in the JSON when nobody can tell.

**Cause.** A node that answers for itself, and the command when no node answers, start from an empty status. Such a node does not know the zones, so a list from it would leave some out.

**Test.** `vital_zones_are_unknown_without_a_controller`.

**Cost.** A script must expect `null` there, as it must for `shards` and `copies_min`.

**Second reader.** The test fails without the fix.

**Another reader,** on real processes. It was `null` without a quorum, with no node up, and in a new controller's first moment. It was empty only beside a margin of one or two.
