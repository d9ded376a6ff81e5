# Disk formats

**As it stands:** everything stored has a layout type of its own, a version byte and a committed sample
(`crates/server/src/formats/`). Bytes that fail their checksum are damage. Bytes that pass it and do not decode stop the
node, which says which file it was and leaves it alone.

## The problem

Up to 1aea678 the structs of messages were written to disk as they were, and whatever did not decode counted as damage.
A reviewer added one field to `Configuration` and restarted a cluster. Every node took its intact files for absent and
started blank, and `status` advised `init`. No test failed, since every test reads what the same build wrote. A log frame
with a good checksum was skipped like a torn tail, and a manifest that did not decode had its store set aside and later erased.

## Options

None of these was measured: they were weighed on paper.

| option | verdict |
|---|---|
| Keep the shared structs, and add samples | The test would catch a change, but every change to a message would be a change of disk format, and reading an old version needs the old struct anyway |
| A self-describing encoding (protobuf, CBOR) | An old build would skip a new field in silence, and then write the value back without it. For votes and log frames we want a refusal |
| Layout types, with conversions that name every field | Chosen. It costs about 600 plain lines, and one small allocation for each batch that a log writes |

Sample bytes alone are not enough, because postcard writes a `u32` and a `u64` alike, and an empty list says nothing of
its elements. So a sample also has the layout's schema, traced by `serde-reflection`. The trace also proves that no
message type has crept into a layout.

## What stops a node, and what does not

- Twin files, segment names, frames, segment indexes and storage's manifest do. A frame in a segment that has an index is
  read only when a subscriber wants it, so a node can stop long after it started.
- A value in the shard map does not: it is replicated, so it would stop every node in turn. The distributor says that it
  cannot read the map and changes nothing, and clients get an error.
- RocksDB must be opened to read the manifest, and rewrites its own bookkeeping files when it is. No row changes.
- Mutations are packed in a frame as in a message, to spare a copy of every byte. The sample has every kind of mutation, so
  that a change to the packing fails the test.

Data from 1aea678 is refused. `crates/cli/tests/operations/format-1-folder` is a folder that it wrote.
