# team-shrinks

**As it stands:** fixed. A fourth log shares a resolver's node if no other is left.

**How it showed.** After `configure --resolvers 2` on five machines, or `--resolvers 3` on seven, a team had three logs for good, and status said healthy.
`ledgerline-faults` gave up whenever it had drawn such counts before a fault that needs four logs.

**Cause.** `controller/placement.rs` never put a fourth log beside the sequencer or a resolver, and resolvers take the nodes without a role first.

**Fix.** Only the sequencer's node is ruled out. A resolver's node is last in line. Commits wait for its processor anyway, but the log there still covers for a slow disk.

**Test.** `a_team_keeps_its_fourth_log_whatever_counts_of_roles_are_configured` tries every count up to eight, on five to eight machines. The simulator draws such counts, but a team of three is legal there.

**Cost.** With such counts, one resolver shares its node with a log.

**Second reader.** It also holds for five to nine machines in three or four zones: `a_team_keeps_its_fourth_log_with_zones_too`.
