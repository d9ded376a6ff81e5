# relay-cannot-dial

**As it stands:** fixed. It came with the fix of [feeds-cause-recoveries](feeds-cause-recoveries.md), and was in no release.

**How it showed.** A random run: "the cluster did not resume commits within 10s (status finds no fault)". The proxy's machine refused all dials, while its old connections worked.

**Cause.** Probes judge the connections that roles use, and those were well. Relays had used the same ones, but now opened their own, which was refused.

**Fix.** While its last dial has failed, a relay uses the node's connection, and goes on dialling.

**Test.** `a_new_client_is_relayed_to_a_proxy_that_takes_no_new_connections`.

**Cost.** If dials are dropped in silence, the first relayed request waits two seconds. During the fault, relayed requests share the node's connection again.

**Second reader.** Read the fix, and played its story on the seeds 1 to 40. Nothing was found.
