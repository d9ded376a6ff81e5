# slow-links-keep-roles

**As it stands:** fixed. A machine whose links all took 0.6 s each way kept its roles while the failure timeout was long, and a transaction took over ten seconds.

**Found by** the simulator: `--progress --seed 730300664` at 252a0406.

**Cause.** Earlier stalls had made the failure timeout grow. It shrinks again once commits lose their steadiness, but batches overlap, so they flowed steadily, each over a second late. Nothing judged a node by its round trip.

**Fix.** A node whose quickest link has a round trip of over half a second, and three times the present norm, is shown as `NARROW LINK`, and loses its roles.

**Test.** `a_machine_with_slow_links_loses_its_roles_after_others_have_frozen`.
