# A bounded add, decided in the order

**As it stands:** the client reads the key, and sends an ordinary add with the margin between the value and its bounds. Resolvers keep every other write of the key away, and the sequencer sums the bounded adds in their order. No stored format changed, and nothing survives a recovery.

## The problem

A quota that is read and written back [takes turns](hot-ranges.md), at about 220 commits a second. With snapshot reads and atomic adds it is fast and wrong: a limit of 1,000 granted 1,199.
The commit must add only if the result is within bounds, and a refusal must be true of some version between the transaction's start and its end.

## Who decides

Only the last of these was built. The others are argued.

| option | why not |
|---|---|
| Storage, as it applies the mutation | The commit is durable and answered by then, and its other keys are at other servers |
| A role that keeps the values | It must load them, and again after every recovery, move of ranges and other write |
| Escrow in the resolver: apply the adds that have committed, and assume the worst of the candidates. This was the plan | Below |
| **The sequencer's referee, on sums since the read version** | Chosen. It costs the sequencer about 35 bytes for each key of such a commit (counted), and other commits one byte in an order |

Escrow fails at a key that is refilled while it is at its bound. A unit that is given back can be taken only once its cut has reached the resolver, and more have been given back before that take commits.
So no snapshot ever shows an empty key, no refusal is ever true, and all the excess demand conflicts for ever. In order, takes use the units of their own batch, and the value does reach the bound.

Escrow also needs rules that the order does not. A later candidate may be ordered first, so each must respect the bounds of all the earlier ones. A resolver may be behind a read version, and cannot tell which candidates the value includes.
A stalled proxy, or a transaction that another resolver has refused, holds its units until they expire. And a range that moves leaves its sums at the old resolver.

## When a refusal is true

An add that does not fit at its place may have fitted on every snapshot, if the rest of its batch makes room again. So the referee refuses only if one of the key's last 32 versions since the read version *ended* beyond the margin. Otherwise it reports a conflict, which takes no turn.
The bounds are tried after the transaction's races, so its reads were current at that version too. A duplicate of an order that has just taken the last unit is therefore retried, and not told "sold out". Losers are answered once their batch has committed, so no refusal rests on a batch that a recovery drops.

Once a key is sold out, the client refuses at its read version, and the pipeline sees nothing.

## Smaller choices

- **The sequencer gets 16 bytes of the key's SHA-256.** Keys of 10 kB would fill its link and its sums. A cheaper hash would let one tenant falsify another's sum.
- **Sums wrap,** as the add does. A margin spans at most 2⁶⁴ values, so the test is exact even for a jump from the least number to the greatest.
- **Only a run of bounded adds commutes.** After any other write of the key in the same transaction, the allowed values are no longer one interval. Such an add is checked by the client alone, and conflicts as a read and a write.
- **A bounded add takes a turn only at its third loss.** One `set` aborts all that are under way, and a line would serve those at a few hundred a second. To somebody else's turn it is a blind write.
- **Writes with no conflict range abort it.** We first left those unseen, as they are for reads. But counters are just what programs add to in that way, and the bound was then passed. Resolvers already heard of them for [early reads](early-reads.md), and index the candidates' only once a bounded add comes.
  The proxy knew over a kilobyte of them only as one span, and took all the writes of a client that had sorted its ranges for such. It now searches those, and cuts a tenant's span to its rights.
  An independent attack then showed both remaining gaps on real processes. Adds beyond a commit's 1,000 keys missed such writes, and took a stock of 0 to -1. And a hundred of them starved every key between. Now all of such a commit's reads meet them, and a span stands only for over 16 KiB.

## What it reaches

`ledgerline-bench bounded --rate 60000 --length 5s --warm-up 2s` at 978ecb93: 16 nodes on 16 cores of a quiet VM with 32 AMD EPYC threads, 1 ms apart. It ran once, and every audit passed. We have no profile, and have not looked for the top rate.

| case | through | a second | p50; p99, ms | attempts each |
|---|---|---|---|---|
| plenty left | C | 60,034 | 11.6; 15.5 | 1.00 |
| | Rust | 59,869 | 9.5; 13.5 | 1.00 |
| at the bound: gives | C | 19,906 | 11.7; 20.4 | |
| takes | | 19,906 | 11.8; **25.6** | 1.03 |
| refusals | | 20,112 | 7.7; **27.5** | 1.13 |
| gives | Rust | 20,032 | 9.3; 12.5 | |
| takes | | 20,037 | 9.4; 20.8 | 1.04 |
| refusals | | 19,847 | 6.8; **25.2** | 1.16 |

The case "selling out" had the figures of "plenty", since the run ended before its stock did.
**At the bound, p99 is just over 25 ms.** Some takes there meet a conflict and make a second attempt, which is the likely cause. The referee could judge those once their batch has ended, and so refuse more of them at once.

## Limits

- No turn keeps out writes with no conflict range. A steady stream of them to its key, or of bulk loads around it, starves a bounded add.
- A bounded add's start is its read version, also if the program has set an old one.

## Three more runs

At 208e7036, with `--length 4s`, on 32 idle threads. Every case held about 60,000 a second, and every audit passed.

| p99, ms | C | Rust |
|---|---|---|
| plenty left | 15.1 / 15.2 / **51.8** | 12.3 / 12.3 / 12.5 |
| at the bound: gives | 16.9 / 14.1 / 14.5 | 16.6 / 11.9 / 12.4 |
| takes | **25.1** / 24.3 / 24.3 | 21.6 / 20.0 / 20.7 |
| refusals | **26.1** / 24.3 / **25.3** | **26.4** / 21.6 / 20.9 |
