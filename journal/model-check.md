# The model check

**As it stands:** stateright goes through every history of small clusters, and calls the shipped code for each decision that is a plain function (`crates/models`). Each rule has a test that
removes it and expects a counterexample. Generations are now checked with teams of three and, where the states allow, of four. The tables below are from before that, when a read version needed every log of a team.

## The problem

The rules for old disks and racing controllers fail only in histories of ten to twenty exact steps,
which a random simulator reaches rarely or never. They need an exhaustive search, short enough to run
with the tests, of the code that ships and not of a description of it.

## What is checked

`crates/server/src/model_check`, with stateright. It calls the shipped `Acceptor`, `Tally`,
`Coordinators::quorum`, `ending::decide`, `Record::end_of`, `Record::logs_holding` and the resolver's
`Checker`. The counting of votes was inside an async function, and was moved into `Tally` for this.
The order of messages and a log's seal are written a second time in the model, so there it checks the
design, and only the simulator checks the code. Shards and trimming are not modelled.

| cluster | states |
|---|---|
| 3 coordinators, 2 controllers, a bad disk, every late and repeated message | 144,000 |
| 3 coordinators, 3 restarts of which 1 has a bad disk | 426,000 |
| 3 coordinators, a power cut and a bad disk | 190,000 |
| 3 coordinators, 3 controllers, a bad disk | 69,000 |
| 3 coordinators of which one is replaced, 3 controllers, a bad disk | 124,000 |
| 4 coordinators of which 2 are declared lost, a restart | 396,000 |
| 5 coordinators, a power cut and 2 bad disks | 567,000 |
| 1 team, 2 batches synced in any order, 2 bad disks | 383,000 |
| 1 team, 2 controllers that race or follow each other, 2 bad disks | 5,129,000 |
| 1 team, a read version, 2 bad disks | 2,448,000 |
| 2 teams, a bad disk | 1,308,000 |
| 2 teams, a read version | 194,000 |

That is about two minutes of processor time. Two larger ones passed once, at 160 s each, and are left
out: 5 coordinators with 2 bad disks that catch up one answer at a time (5.5 million states), and 2
teams with 2 bad disks (15.7 million).

The first version finished none of its large cases in 40 s. What helped: treating machines as
interchangeable; and keeping stray messages, the slow second asking and slow syncs for the smallest
clusters only, since each multiplies the states and needs no more machines to show.

## Each rule is needed

Each has a test that removes it and expects a counterexample.

| rule removed | what breaks |
|---|---|
| a read version is confirmed, by all three logs of a team | a stale read version |
| nobody joins a round under way | a stale read version |
| no cached watermark | a stale read version |
| entries filtered by an earlier set of ranges are dropped | storage misses a mutation |
| a controller has a proposal chosen before using it | two histories of the record |
| a generation starts only when chosen | an acknowledged batch is taken back |
| racing attempts have different ids | a dead batch overwrites a committed one |
| a role ends with its boot | a stale read version |
| only the appointed boot of a coordinator votes at once | two histories of the record |
| a seal covers what will still be acknowledged | an acknowledged batch is taken back |
| a restart seals | an acknowledged batch is taken back |
| a restarted log alone is no witness | an acknowledged batch is taken back |
| three blank logs are no witness | an acknowledged batch is taken back |
| the tail gets three copies | a committed batch is on no disk |
| the new watermark starts at the end | a stale read version |
| the new resolvers' history starts at the end | a missed conflict |
| a proxy answers from its own generation's end | "committed" for a dead batch |
| a restarted coordinator catches up | two histories of the record |
| all must answer when too few are caught up | two histories of the record |
| promises are asked for twice | two histories of the record |
| accepts are asked for twice | two histories of the record |
| an unfinished change of coordinators keeps its revision | two histories of the record |
| the fence comes before the look | a commit after "not committed" |
| a blind write has a read version | a commit after "not committed" |

The last rule about coordinators was a bug in the code (see bugs.md). Reading for the model also showed
that a controller forgot its ballot between terms, and relied on its own coordinator to remember it.

## What it does not promise

- Three coordinators survive two bad disks only if all three must vote; a test shows both halves. So a
  set of three changes nothing while a member is down, until it returns or is declared lost. We first
  let two go on after waiting for the third, and the simulator lost commits that way (see bugs.md).
  Most three-member models still use two of three, as a miniature of three of five.
- Declaring a coordinator lost that is alive and cut off, in a set of three or four, can split the
  cluster. A wrong declaration about a log cannot: the model allows it. `declare-lost` now looks for signs
  of life first ([failover.md](failover.md)), which narrows this to a machine that nobody on the operator's side can reach.
- "Two bad disks" counts over a whole run. [A third that goes bad](bugs/third-bad-disk-in-catch-up.md) after the second has healed has only a unit test.
