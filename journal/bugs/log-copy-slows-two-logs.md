# log-copy-slows-two-logs

**As it stands:** fixed. On a narrow network, copying a retired log could get two sound logs replaced as slow.

**Found by** the simulator, once other changes had drawn `copying_large_held_commits_causes_no_recovery_on_a_narrow_network` anew.

**Cause,** inferred from its trace. The copy went from one present log to another, so commits waited behind it.

**Fix.** The copy goes to a node that is no present log, if there is one.
