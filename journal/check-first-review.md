# The review of checking on arrival

**As it stands:** [the design](check-first.md) was attacked apart from its writing, with a model check, mutants, contended seeds, stories and real processes.
No wrong answer and no loss was found. Three ways in which bystanders were refused or held up were, and are fixed. Three small ones are open.

## What was found

| what | how it showed | the fix |
|---|---|---|
| Scattered candidates starved a reader that met none of them | Among 3,000 blind writers of two keys, 20 readers of 700 other keys were all refused as too old. Each key was looked for in every candidate, since candidates were listed only after the search | They are listed as soon as that is due |
| A frozen resolver stopped a whole proxy | With a commit for it every 250 µs, 64 payloads were soon in flight. In a freeze of 150 ms, commits with other keys waited for 45 ms | Up to 1,024 payloads that wait only for verdicts do not count |
| A short stall locked a hot key for 1.25 s | The proxy gave up on a resolver, the cut overtook the late shares, and those stayed as candidates. With 65 on a key, each reader was refused. A frozen proxy's did the same | Only writers of the last 50 ms count as a crowd. A reader races with older ones, within its share's budget |

Each has a test that failed before. A fence also walked all reads of all candidates. That was found by reading, and its fix is not measured.

Open, and found by reading only:

- A candidate of over 4,096 scattered ranges is never listed, so every transaction within its hull searches it. Some hundreds of those would use up a share's budget.
- Nobody watches a resolver that has only a past map's keys. If it gets no cuts, its verdicts make whole parts stale, until that map is dropped some six seconds later.
- A candidate's memory counts against no share. The proxies bound what is in flight, but not what they have given up, which stays until it expires.

## The model

`crates/models/src/pipeline` replaces the models of hand-overs and fences, which checked batches in their order as no resolver does any more. It runs the shipped routing, `split`,
shares, `Validator`, `Tally` and `Referee`. Written a second time are the order of messages, the sequencer's round, and the following of cuts.

A history has up to three payloads, on up to three resolvers, and a few *troubles*: versions pass or leap, the map switches or a past one is dropped, a resolver restarts or misses cuts,
a recovery comes, a resolver refuses a share for a turn, a proxy gives up on one, an order is dropped in a cut without a version, as at a standby, or a read version is in the future.
Four things must hold: no reader commits after a write that it has not seen, which covers fences; the logs have just what clients are told; a commit is within a window after its read version; no proof hides a write.
Each of 21 flaws breaks one of them.

Lines, reservations and the standby's mirroring are not in it. They reach these rules only as a refusal, a dropped order or a leap. A chunk is a payload without transactions.

The same steps also make random histories of about 240 transactions. Those without faults must show a reason for every abort.

`scripts/model-check pipeline` passed with 117 million states, of up to three troubles each, and 40,000 random histories. That took 19 minutes on four shared cores. The suite has 400,000 states and 100 histories.

What it took:

- A validator cannot be copied or hashed. The state has each resolver's inputs, and replays them. Unlike one list of all events, that merges the histories which differ only in the order of steps at different nodes.
- A second check multiplies the states by twenty, and so does each trouble. The suite has one trouble of any kind, and a few pairs.
- At first the model counted verdicts by itself. Three mutants of the proxy's count then survived it, and 60 contended seeds too. So the count became `Tally`, which has no I/O.
- The first case of versionstamps had the writer commit in the very next version, and a mutant that covered only that version survived.

## Mutants

26 are new: `race-*`, `candidate-*`, `verdict-*` and `cuts-*`. Each was seen to be caught.

| by | which |
|---|---|
| the model, or its random histories | 22 |
| contended seeds | `cuts-gap-ignored`, `cuts-duty-told-once`, `verdict-second-check-keeps-id` |
| a story | `verdict-of-another-boot` |

One more was dropped: that a writer beats a later reader in its own part. No test can catch it, since a resolver has refused that reader already.

## Seeds and real processes

`ledgerline-sim --contended` has 12 to 42 workers on several proxies and resolvers, with short stalls. At first, of 60 seeds, 55 had a reader lose a race, 47 had a writer overtake one,
29 ordered a payload in parts, and 9 had a resolver miss cuts. Seeds 0 to 600 passed once the fixes were in, and 0 to 300 again at 58224fc5, where resolvers are dismissed too.

`ledgerline-faults --roles 3 --keys 300 --large-clients 1` ran twice for 150 s, with stalls, kills, freezes and broken links, and kept every promise.

| tree | machines | commits checked | refused for a conflict or a recovery |
|---|---|---|---|
| the draft, with the first two fixes | 9 | 38,660 | 10,718 |
| 58224fc5 | 14 | 70,596 | 12,844 |

The host had two to five times more work than cores, so these runs say nothing of pauses. Nor were the second's 57 recoveries traced to their faults one by one: 14 only placed roles anew, and 4 other failures were met by a dismissal.
`scripts/check-promises` was not run, and leaks were looked for only by reading.
