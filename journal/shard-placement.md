# Where shards go

**As it stands:** a shard is at most a sixteenth of a server's fair share of bytes. A balancing move must lower one sum of squares. Teams form as they are needed,
about 12 to a server (`distributor/plan`). [Balancing by need](balancing-by-need.md), [zones](zones.md), [bulk loads](bulk-loads.md) and [the pace of moves](shard-moves.md) came later.

## The problem

The same planner has to spread 325 MB evenly over 16 servers within seconds, and look after 160,000
shards on 1,000. It must then leave the data alone, and a lost server must have many partners to be
copied from, but not so many that any three failures lose data.

Planning has no I/O (`distributor/plan`), so most of this was settled against a model cluster in its
tests, before any node ran. Real figures are from `ledgerline-bench`.

## Shard size follows the data

With a fixed 250 MB, the main benchmark would be two shards. The limit is a sixteenth of a server's
fair share instead, up to 250 MB, and an eighth of its share of traffic. That gives about 175 shards
for the benchmark. No other divisor was tried.

## One sum decides every balancing move

A move is made only if it lowers the sum over servers of (bytes / fair share)² + (traffic / fair share)²
by a margin. Separate balancers for bytes and for traffic were not built: each could undo the other's
moves, while a sum that only falls must come to rest.

`spread --rate 10000`, 16 nodes on a quiet 32-core machine, at d651edb: every server took writes 0.6 s
into the load, the load took 2.5 s, and the last move ended 1.6 s after it. The fullest server then had
1.04 times the mean. No move began in the next minute, at the end of which the busiest had 1.12 times
the mean in writes.

## Teams

A new team may form only if its newcomers are in fewer than 12. Nothing is planned ahead, so replacing
one server copies one replica, never three. The first version was wrong in a way that only a count of
each server's partners showed. In the model, with 325 MB loaded onto three founders:

| rule (all before 57f6874, and only the last committed) | teams, of 16 servers | partners: founders, others | the same of 40 servers |
|---|---|---|---|
| the move with the most gain | 35 | 2-4, 6-9 | 2, 9-17 |
| favour teams of strangers | 52 | 2-4, 12-13 | 2, 21-24 |
| and move one copy at a time once a server has under 2.5 shares | 59 | 9-10, 12-14 | 2-3, 21-24 |
| and keep a server's last four teams for such moves | 68 | 14, 14-15 | 34-36, 20-24 |

The best move was always a whole shard to the three lightest servers, so the founders kept only what
they shared with each other. Losing one would have left two sources.

## Merging

Neighbours on different teams merge by one moving to the other. At first 109 shards were left of an
emptied store after a minute: a shard was sent on to its left neighbour in the very turn in which its
right one arrived to join it. All joins now come before any such move, and two shards are left.

## Healing

`growth --rate 4000` at d651edb: 5 nodes grew to 16 in 14 s, and ended with the fullest at 1.03 times
the mean. Two were wiped, and status allowed two more failures after 9.6 s. Two others were wiped at
once, and it did so again after 10.3 s. Every answer, the audit and the comparison of replicas passed.
Copying takes only a part of that time (one run, in which no log was wiped, took 2.0 s). A wiped log
counts as a missing copy until storage has written out its window, which takes 5 to 10 s.

## Not done

- A node's pipeline roles do not lighten its share.
