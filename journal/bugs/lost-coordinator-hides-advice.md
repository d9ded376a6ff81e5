# lost-coordinator-hides-advice

**As it stands:** fixed. `status` names a missing coordinator even beside one that is back after it was declared lost.

**How it showed.** On a wide seed. Of three coordinators, one was declared lost and came back empty, and another was destroyed. The cluster needed that one declared lost too, but `status` only said that it waited for
"the other coordinators to elect a controller, since this one was declared lost". No data was lost.

**Cause.** The others do not answer such a node, so it gave no advice. The client took whichever answer came first, and on that seed no other seed was left.

**Fix.** The client prefers any other node's answer. And the node names the coordinators whose ports take no connections (`node/diagnosis.rs`).

**Test.** `status_names_a_missing_coordinator_beside_one_that_is_back_after_it_was_declared_lost` failed before.

**Cost.** None known. A second reader found nothing, by reading only.
