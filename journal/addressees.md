# Who is at the other end

**As it stands:** before its first request, a caller names the address that it has dialled, the *addressee*. A node whose `--address` is another reads nothing more, says which it has, and the connection ends
(`rpc/src/addressee.rs`). To the caller such a *misdial* is a failed dial: the requests were not sent, there was no sign of life, and the next request looks the name up again, after 20 ms at most.
Nodes report their misdials in heartbeats. `status` names them, and its own, and is not healthy while a node has any.

A seed may be an alias, so `Rpc::seed` names no addressee. It takes only requests that are marked `ForAnyNode`, whose replies speak for the cluster or name their node. A vote sent that way does not compile.
A seed's connection that has reached a node with another address [takes new requests for only four seconds](bugs/misdialled-seed-stays.md).

## The problem

Every quorum counted addresses, and nothing checked who had answered. The greeting named only the cluster, and all nodes share a certificate. Say that node A restarts with a new IP address, B gets A's old one,
and some machine still has A's old record. That machine then reached B under both names, for as long as it used the connection. An independent test of host names showed twelve effects on real processes,
from [lost commits](bugs/one-node-votes-twice.md) to [a cluster that stayed down after a power cut](bugs/swapped-addresses-stop-recovery.md).

We had met the hazard once, in `runtime/src/real/names.rs`, and had guarded against a look-up that is late. The wrong guess was that one which is prompt is right.
The simulator had no names apart from addresses, so it could not show otherwise.

## Options

None was measured, since they differ in what they leave open.

| option | why not |
|---|---|
| Refuse two answers of one boot, in each quorum | It takes a change to a dozen replies, and the next quorum forgets it. The wrong node still acts on the request, and the connection stays |
| Name the boot or the disk in each request | A vote belongs to an address: a restarted or emptied node must answer there, to catch up. Clients know only addresses |
| A certificate for each node | It does nothing without TLS, and changes how every cluster is run |
| The callee says who it is, and the caller waits for that | A round trip more for each dial. Without the wait, the wrong node acts on the first requests |
| A field in the greeting, or a new kind of frame | A node of protocol 11 hangs up on either. It passes over a notice with an unknown tag, so the addressee is one |
| Other connections for seeds | Seeds are mostly coordinators, so each client would make five more handshakes as it starts. A connection names its addressee only when a request needs that, and so serves both |
| Let the request's type alone say whether any node may answer | Whoever asked a member to identify itself would then believe a stranger, as the test of life did |

## Clients of protocol 11

They name no addressee, and count one thing: the word of three logs for a read version. So a proxy neither invites such a client to ask the logs, nor believes that it has, and nor does a relay.
Their read versions take two round trips. A read needs no check, since any server that answers for a range at a version answers rightly.

## What it does not cover

- A node of protocol 11 neither names an addressee nor checks one. The rule holds once every node runs this release, finalized or not. A command of protocol 11 can still be misled.
- Two running nodes with the same `--address` both pass. One stops if it finds the other there (`node/address.rs`), and [only one boot has a vote](bugs/restored-twin-votes-twice.md).
- A newcomer weighs its seeds' foundings by address. It already goes on with whichever seeds answer, so a seed that leads to another's node adds no outcome.

## Tests

The stories in `sim/src/staged/incidents/stale_names.rs`, and the mutants `addressee-*`. Half of the simulator's seeds let names go stale during crashes, power cuts and partitions (`sim/src/faults/stale_names.rs`).
The fault harness has `reused-addresses` and `swapped-addresses`, which mislead dials by address translation. In the model of the coordinators, one node is at two addresses, and history forks if it answers at both.
