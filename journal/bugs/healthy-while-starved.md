# healthy-while-starved

**As it stands:** fixed. A cluster is not healthy while three machines, or a node of the front, lose over half their time to stalls of a quarter of a second or more.

**How it showed.** Five nodes at the lowest priority, beside busy loops: healthy, 7 to 9 s after the last commit of any client.

**Cause.** When all machines are starved none has a *problem*, and the pipeline's empty batches still commit within the grown timeout. A transaction takes many more steps, and is too old before it ends.

**Fix.** `is_healthy` looks at the nodes' own stalls. It does not wait for proof that transactions fail, since those that are too old never reach a proxy.

**Test.** `status_does_not_say_healthy_while_starved_machines_commit_nothing`.

**Cost.** `status --wait` also waits on a cluster that is that starved and still commits a little.

**Second reader.** In the scenario `famine`, on two cores, status was asked six times. No node answered in time, so it never said healthy. Nothing committed for the 40 s either, which is [every-node-starved](every-node-starved.md).
