# Rolling upgrades

**As it stands:** a release can speak the last one's protocol version beside its own, although [protocol 13 does not](stop-and-restart.md). A *cluster version* in the cluster state says which is in use,
and `upgrade finalize` raises it, in a recovery. Requests are encoded in the cluster version, and replies in the newest that both ends speak. A field
is marked with the version that added it. For such an upgrade, a stored value is written in the earliest format that can hold it. The rules are in
`crates/protocol/src/release.rs`, the recipes in CONTRIBUTING.md, and the steps in [the operator's guide](../docs/upgrades.md).

## The problem

Peers that differed in one number refused each other, and a node refused any stored format but its own. So every change to a message meant
stopping all nodes and all clients at once, and every change to a format meant a new cluster. Nothing noticed a message that changed without that number.

Others have solved this three ways. FoundationDB restarts everything at once, and has clients load one library for each version. TigerBeetle ships old
releases inside the new binary, and its replicas switch together, with no way back. CockroachDB and etcd mix two releases under a cluster version that
gates whatever is new. Only the last has both no pause and a rollback, so we follow it.

## Options

None of these was built and measured. They were weighed on paper.

| question | option | verdict |
|---|---|---|
| how a message grows | Tagged fields, as in protobuf | Costs bytes and time in every message, for ever, to help on a few days a year |
| | A copy of each changed type, for each version | A field in `Process` would copy every message that holds one |
| | `#[serde(with = "Since::<V>")]` on the field | Chosen. Unchanged messages are byte for byte as they were. The version reaches the field through a thread-local, set once for each frame |
| when a connection's version is settled | By a handshake before the first request | A round trip more after every failure, when it hurts most. And requests are encoded as they are queued, before there is a socket |
| | Once, by the greeting | Connections outlive a finalization, and closing them all looks like every node failing |
| | A frame that switches one direction | Chosen. Between builds that speak one version it is never sent |
| the version of replies | That of the request | Wrong. A node that has yet to hear of the finalization asks in the old version, and would be given the new cluster state less its new fields, under the same revision |
| | The newest that both speak | Chosen. After a finalization, that is the new one between any two nodes |
| how the cluster version rises | As a change of configuration | Wrong. A sequencer that had not heard of it would drop the new fields of a proxy that had, on their way to the resolvers |
| | With a new generation | Chosen. Nobody has a role in a generation without its cluster state. It costs one recovery for each upgrade |
| who picks a stored format | Each call to `encode`, given the cluster version | Every writer would need it, and the shard map must lag behind for old clients anyway |
| | The value: the earliest format that holds it | Chosen. The role that makes the value checks the version. A test decodes each old sample, and demands the same bytes back |
| who finalizes | The controller, once all are upgraded | The last restart would end the chance to roll back, before anybody had watched the new release at work |

A process that knows no cluster state does not know which version to ask in. Its first requests (`GetFounding`, `FollowView`, `Identify`) have empty bodies,
which are the same in every version, and it then uses the version of their replies. Those three must stay empty.

Finalizing is refused while any node is down, unless it is excluded and drained. That is for availability, and not for safety: a node that is too old
stops when it is shown the new cluster state, before it saves or acts on it. So the race with a rollback needs no lock.

`readdress` and `force-recover` build a cluster state in the operator's program, from one that it was sent. An older program would drop the new
fields, so it refuses. The first design missed that.

## How it is tested

- **Two builds** (`crates/cli/tests/operations/upgrade.rs`). The second is this tree with `next-release.patch`, which adds a field to `Commit` and to
  heartbeats, and a version to the logs' frames. Under Quillbox through both C libraries, five nodes go forward, all go back, go forward again and are finalized.
  A Cargo feature would have put test code in the hot path's source, and an older commit has nothing to differ in yet. The price is a patch to keep up to date.
  Unoptimised, and with the dependencies copied, it builds in about 80 CPU-seconds. The test takes 40 s on two cores.
- **The simulator** cannot hold two builds, so its nodes only claim different versions. It tests the rules: mixed versions amid faults, a rollback that races with finalizing, and releases too far apart.
- **`ledgerline-faults --upgrade-to`** makes the upgrade a fault among the others.
- **The list of messages** (`crates/protocol/tests/wire`) is read from the source with `syn`. `serde-reflection`, which stored formats use, cannot get past a
  check on decoding, such as that a team has three or four logs, and takes all `Result`s for one type.

## What it does not cover

A change of meaning with no change of layout, or a role that uses something new without checking the cluster version, is caught only if a test with
two real releases happens on it. No real pair of releases exists yet. Nothing rewrites old files, so code that reads an old format stays until somebody writes a migration.
