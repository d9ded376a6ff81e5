# Zones

**As it stands:** a node may name a zone. Shards span as many zones as could take one, up to three. No zone gets a third coordinator or a third
log of a team while a healthy node elsewhere could be it. These are aims that the usual repair works toward, never conditions for going on,
and `status` says whether they are met. A client that names its zone reads there unless those replicas are suspect.

## The problem

The only failure domain was the machine. Giving all nodes of a zone one machine name kept copies apart, but three such "machines" cannot
commit with one down, since a commit needs three.

## Why two of each is enough

The cluster already survives any two coordinators, and any two logs of a team. So zones needed no new protocol, only placement. After a
zone is lost, the next generation's three or four logs are in the two that are left, on different machines.

A commit waits for three logs of four, which may be two in one zone and one in another. It is always in two zones.

## Options

| question | rejected | chosen |
|---|---|---|
| What if a zone is down or full? | Insist on three zones. Shards then stay at two copies, and their dead owners pin the logs | Count the zones that could take a shard, and require that many |
| What is a machine without a zone? | All such are one zone. The first machine to be given a name would then be sent a copy of everything | A zone of its own. With no zones at all, that is exactly the old rule |
| Logs on the pipeline class, or spread? | The class first. It is about speed, and zones are about not losing data | Health, then zones, then class |
| How does a client prefer a replica? | A discount on its measured latency, as for a range's home. But a latency that is not measured decays to nothing, so a quiet client would mostly go elsewhere | A rank of its own, after "suspect" and before cost. Hedging covers a slow one |

## What went wrong on the way

`init` can only choose among the seeds. The first story to cut a zone's power had three of its five seeds there, and stopped for good.
So spreading the coordinators is the controller's standing job, like replacing them, and `status` names a zone until that is done.

## Checked by

Five eighths of the simulator's seeds have one to four zones. Its stories cut the power of a zone of 2 to 4 machines under load, bring it
back empty, and audit every answer. `crates/cli/tests/operations/zones.rs` kills and erases three of nine real nodes.
