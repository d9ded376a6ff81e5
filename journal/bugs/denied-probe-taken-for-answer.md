# denied-probe-taken-for-answer

**As it stands:** fixed. `\xff\xff/status/json` told a tenant that no coordinator could be reached.

**Found by** an independent test of tenants.

**Cause.** Coordinators are probed with a request for metrics. A tenant is denied those, and the denial was taken for silence.

**Fix.** A denial counts as an answer. The parts of the status that come from metrics and the nodes' reports, which showed a tenant zeros, are left out.
`snapshot list` likewise no longer tells a tenant that a snapshot is on no nodes.

**Test.** `a_tenants_status_says_nothing_false_of_what_it_may_not_see`.

**Cost.** None.
