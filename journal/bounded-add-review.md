# An outside check of the bounded add, hot values and the admission window

**As it stands:** one wrong answer and one starvation were found and [fixed](bugs/bounds-of-many-keys.md). 3.6 million commits on real processes showed nothing else. Three ways to starve a bounded add remain.

Its author wrote none of what it checks: the changes from 39cbf9ce to 1ad82ded.

## The checker

`crates/faults/examples/bounded` runs 150 to 1,500 transactions at once on three connections. Each commit leaves a receipt under its versionstamp, and a model that shares no code with the store replays them in that order.
Keys churn at their bounds, beside sets, clears, range clears and adds, a third of them with no conflict range. There are overflows, values of 0 to 10 bytes, commits of over a megabyte, scans that prefetch, and keys that everybody reads.

| promise | check |
|---|---|
| never grants too much | Every bounded add of a receipt fits at its place |
| a refusal is true | It is so at some version from the read version to the first that was given out afterwards, with the transaction's reads still current |
| all or nothing, and once | A receipt for each acknowledged commit, none for a refused attempt, and at most one for each retry loop. The last state is the model's |
| no stale read | Each read is the model's at its read version, which is not below any version known when the transaction began |
| feeds, backups, standbys | The feed gives each version's values. A restore and a standby have exactly the receipts and values of their version |

Three planted bugs were each caught within 8 s: no sums (699 violations), a refusal in doubt (163), and hot values without proofs (23,052).

## What was run

On 32 cores with a load average of 60 to 200, beside `ledgerline-faults`, which injected the faults and checked its own load: kills, freezes, partitions, lost power, changed counts of roles, dismissals, unfiled commits and lagging logs.

| cluster | runs | faults | commits |
|---|---|---|---|
| 5 or 6 machines, one or two resolvers | 6 | 177 | 1,682,383 |
| 20 machines with an order team and three resolvers, three runs with TLS | 5 | 127 | 1,672,753 |
| two sites 20 ms apart, with a restore | 2 | 6 switchovers | 261,958 |

In all: 3.5 million bounded adds granted; 2.0 million refusals, of which 359,388 were not yet true at the read version; 45,120 unknown outcomes, of which 20,788 took effect; 1,189 large commits; 14.5 million keys read. No violation.

- The last run of each of the first two rows was of 1ad82ded.
- Five runs had a build whose socket threads went on and off every 600 ms. In the first four, counters showed over 290,000 gets answered by hot values, and over 4,000 by turns.
- Through the C library, 5,195 random transactions in overlapping groups agreed with a second model, also without read-your-writes and with compacted writes. The client's time is linear up to 80,000 bounded adds in one.
- Two harness runs reported crashed nodes, and were otherwise clean. The shell that had started them ended just while those were frozen, and they got SIGHUP, as a stopped `sleep` does too. Keep that shell open.

**Admission.** Floods of small commits, large ones, appends, and read versions beside stale commits were killed or frozen, and three times the sequencer was frozen too. The next burst of 2,000 commits took 0.07 to 0.42 s, against 0.03 to 0.10 s before any flood.
Once after a recovery, bursts took up to 1.5 s, while a compiler ran. Twice more they took at most 0.18 s. None failed, and nothing stayed closed.

## What remains

- **One client can shorten everybody's window.** The sums' floor is one for all keys. At 180,000 bounded adds a second to distinct keys, a node of 2 GiB kept under 1.5 s of them, and another client's slower transactions were always too old.
  Memory stayed bounded, and the sequencer's node took about 8 s of processor time for 2.3 million adds. A floor for each tenant would confine it.
- Adds with no conflict range, at 140 a second, let no bounded add to their key commit in 6 s. Turns cannot see them.
- Transactions of 20,000 unordered writes abort the bounded adds to keys between those, though all have conflict ranges. At two a second, none that took 1.5 s got through.

**Not run:** tenants, a failover, a forced recovery, old or empty disks, and the C library under faults. Nothing counted how often a proxy passed over a team, an early read took an older base, or a get used a prefetched row.

## Wrong guesses

- That a restore's ingested rows, or a standby's batches, would leave a hot value proven for ever, since resolvers never see them. A lock takes a recovery, which empties the table, and a standby proves nothing.
- That values with turns were being exercised. A versionstamped receipt at the end of each transaction hid them all, which only a counter showed. It now comes first.
