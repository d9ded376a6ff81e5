# A review of the order team

**As it stands:** a second reader attacked [the order team](order-team.md) as it was at 2ceea792: by reading, with a model, in the simulator and on real processes.
That found one loss of acknowledged commits, [after bad blocks on three logs of a team](bugs/restart-hides-unread-parts.md), which is fixed. It found nothing wrong within two failures.

## Attacks that failed

| attack | why it fails | shown by |
|---|---|---|
| A torn or failed first write to a segment | The segment before is kept until a later one has spooled records, and a failed write seals the stripe | reading; `--ordered` seeds |
| A purge or a trim takes a segment with parts | Likewise. A sealed stripe spools nothing more, so nothing takes that segment's place | reading |
| A log restarts between the two seals, or before it hands over a batch that it made | The second seal's replies stand alone, and a failed attempt begins with the first | the model; `unfiled-commits` |
| A payload that is ordered in parts is freed too soon | It stays until decisions have settled all its transactions | the model |
| A dismissed or failed proxy calls a payload settled | It sends no word once it has failed, and the deadline frees the rest | reading; `dismissals` |
| Storage hears of a commit whose batch no log has made, and gives up its store | It does take the entry for lost, but gives up only once others serve | a new story |
| A primary leaps, switches over or fails over with an order team | No story had one. Nothing was wrong | three new stories |
| The whole order team is lost | `force-recover` goes on with all that was filed | a new story |

Once, every calm story of five machines or more was given at least nine, and an order team. The 106 stories of standbys and the 110 of backups and feeds all passed.
Those of foundings count machines. Of the first 36, 13 failed. The four whose messages we read did so for that reason, and we gave up on the rest.

## The model

`crates/models/src/order_team` has one team for batches and the order team, and calls `ending` for each decision of a recovery. It must fail with each of twelve flaws.
Its cases have up to 1.5 million states, and take under a minute of one busy core.

Both teams' states multiply, so in each case with faults one team moves in step. Two cases had no end after two minutes with two bad disks, so they meet faults only in random histories: both teams free, and a payload in two batches.
It leaves out segments, deadlines, refused transactions, and all that follows the seal.

## Mutants

All ran from one tree, where a variable of the environment chose one. Each patch was also type-checked alone, and one needed a fix. 25 `--ordered` seeds caught eight of the order team's thirteen.

| not caught by those | caught by |
|---|---|
| `order-spool-not-carried` | the story of a power cut and two bad disks |
| `order-holders-are-guessed` | a new story, in which each proxy loses another log |
| `order-read-version-is-least` | a new story, in which one order log lags and a proxy hears another late |
| `order-search-before-filing` | a new story, with slow decisions and lost answers |
| `order-settled-payload-dropped` | a new story, in which no order log passes on a decision in time |

Six of the seven ported mutants were caught. `history-absent-log-is-a-gap` was not, for an older reason: when the last log goes away the controller mostly resigns, and the next waits at the seal.
Crashing that log again and again caught it on a quarter of seeds. With the other coordinators cut off from the log first, it was caught on each of five.

## Real processes

Each machine had one node, on a host of 32 cores that was overbooked about three times. Every promise was kept in all four runs.

| machines | faults | load |
|---|---|---|
| 24 | four minutes of `unfiled-commits`, `dismissals`, and old, empty or lagging logs in any team | 500 a second |
| 22 | 25 kinds once each, with partitions, power cuts, full disks, large commits and the flood | the same, with a backup and a held feed |
| 28 | 200 s of `dismissals`, `stalls` and `frozen-proxy` | 1,500 a second on 300 keys, large commits, TLS |
| 20 | hung and low disks, lossy links, flapping, exclusion, replacement | 500 a second, with snapshots |

In the third run, 23 of 32 strikes at proxies and resolvers cost no recovery, and commits paused for 1.5 s at most.
We traced five of the run's recoveries. Three followed a strike at two nodes at once. In two, a frozen or deaf node kept its role for 1.2 s, most likely since no spare was fit.

## Left as it is

- A log whose disk hangs keeps a small task for each payload or cut that it is asked to sync. Only the 100,000 open requests of a connection bound those, until a recovery drops the log.
- A restarted log's newest version left out its parts. That has [since been fixed](bugs/late-log-drops-parts.md).
- No run of the suite has an order team on real processes. It needs 16 nodes, and the harness gets six cores there.
