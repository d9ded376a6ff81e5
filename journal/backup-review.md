# A review of backups in parts, and of restores

**As it stands:** a reading of [that design](backup-at-scale.md) by somebody who had not written it, with stories for each suspicion, found two bugs and no wrong row. [Ingestion](ingestion.md) came later, and has a review of its own.

| tried | outcome |
|---|---|
| All three owners of a shard are lost while it is restored | [A bug](bugs/restore-ignores-write-off.md) |
| The backup's folder is mounted anew, or moved, under a restore | [A bug](bugs/restore-keeps-stale-store.md) |
| A restore's memory | It was outside `--memory`. The cache now lends it |
| A recovery is forced while a restore writes | Exact, in a new story. Random seeds do not draw this |
| Replicas differ after a restore, while reads are right | Nothing checked it. The simulator now compares each replica |
| The harness runs a restore's worker twice | It only killed. It now also freezes one |
| A page ends in the middle of a round, and hides another part's log file | Sound, by reading: a round's files are listed by their first versions |
| A lock is asked for twice, and the second answer comes before the recovery | Sound, by reading: each request causes one |
| An old driver finds the restore's own rows, and calls the range occupied | Sound, by reading: a failure counts only in its own phase |
| `--into-prefix` makes a clear's bound too long | Sound, by reading: the client shortens bounds |
| Keys or values show in an encrypted backup | None, by reading. Only the label, the names and empty marks are plain |

## Left as it is

- Feeds, watches and a running backup see a restore's keys half written. A version of that backup from meanwhile restores them so, without a lock.
- A server whose logs have lost an entry asks whether others serve its shards, by reading them. Under a lock it gets no answer, and waits.
- The harness expires a backup only after stopping it. The simulator expires a running one.
