# Bugs that the simulator, the fault runs and reviews found

**As it stands:** this is a record, and decides nothing. Each entry describes the code of its day, so some name mechanisms that have since gone.

Each entry gives the symptom, the cause and the fix. A seed replays a bug only at the commit named.

## `init` reported success for a cluster that a power cut could still erase

Seed 2616 at bd3afb2. Two seeds were destroyed and the third lost power 24 ms after founding; it came
back knowing no cluster. A node answered `Learn` before it had written the record. It now answers after.

## After a change of coordinators, the new controller's views were ignored

Seeds 987 and 4742 at bd3afb2 and 6aac3dc. Views of one revision are ordered by their controller's
ballot, but ballots start again with each set of coordinators. The outgoing controller (round 4)
published the last view, so those of its successor (round 1) lost to it until the record next changed:
no distributor was named, and `configure` kept calling the old controller. The outgoing view now
carries the lowest edition.

## Repair waited for the dead once for every shard

Seed 5080 at 851973e: after two machines were destroyed, some shards still had one copy a minute later.
A destination picked its source at random among a shard's owners, and each time it picked a machine
that had lost power it waited out a connect timeout, so it copied about one shard a second however
small they were. It now asks last the sources that have lately been silent.

## A cured storage error kept a new cluster from forming

Seed 5259 at 851973e. Storage found its engine corrupt, wiped it and waited for the first generation,
but still reported the error, so the controller would not make the node a log. The error is now
forgotten as soon as the engine opens.

## Two sets of coordinators could both choose the next record

Found while writing the model check, which reproduces it in 12 steps (`RenumbersUnfinished`). A new
controller finished its predecessor's proposal under the next revision. If that proposal named new
coordinators and had in fact been chosen, the old register and the new one each chose a record of that
revision, and the old one's could undo a recovery. It is now proposed again unchanged (bd3afb2).

## Three or four coordinators never recovered from losing two machines

Seeds 0, 28 and 36 at 90eb2d0. The data had survived, but no majority was left, and declaring the
machines lost did not help. All the survivors now count as a quorum for one purpose, to appoint new
coordinators. For that to be safe, a record that two of three have accepted waits for the third.

## Three coordinators lost acknowledged commits

Found by the simulator once it kept transactions in flight around faults. Five machines, of which the
cluster file named three. One of those was cut off, so the first generation was chosen by the other two
after they had waited for it in vain. Those two then came back with empty disks, all three agreed that
the cluster was new, and it started again from nothing, though a third log still had every commit.
A quorum is now never fewer than three, and a set of three grows as soon as it can. The price is that
a cluster of only three machines needs `declare-lost` before it replaces a dead one.

## A hung disk stopped a cluster that had machines to spare

Found by the simulator's lasting faults. With as many log teams configured as the nodes could fill,
every attempt to recover had to include the node whose disk hung, and failed. Teams beyond the first now
leave out nodes that have lately been at fault, and a log reports a write that has hung for 15 s as a
disk error, so that it is not tried again when the blame wears off.

## A client followed three nodes that were all cut off

Found by the simulator's lasting faults: two machines could hear no other node, the rest recovered
without them, and one client never learned of it. A client follows the view from three nodes and prefers
coordinators, which are on different machines, but it kept for good any stand-in that it had taken
during earlier trouble. Stand-ins now make way after five seconds.

## A wiped seed could not find its cluster, and nor could the tools

Seed 13256 at 58e8354. All of a cluster file's seeds but one had been removed, and that one came back
with an empty disk. It knew nobody, so `status` and `configure` found no cluster. The controller now
tells the seeds the record every two seconds.

## A log answered for a team that it was not in

Found by reading, then by a new fault in which two nodes come back at each other's addresses (1 seed
in 1,500). Requests to a restarted log named only the generation, so with several teams the wrong
stripe could answer. Storage panicked on the entries, and would have after every restart. By reading
only: a search for a commit would have said "not committed", and with more disks swapped a recovery
could have taken a wrong witness. Those requests now name the team, and any other disk counts as blank.

## A socket error could pass for proof that a commit was not made

Found by reading; the simulated network has no such error. `PermissionDenied` on an open connection
was taken for a failed handshake, so every call in flight was "refused" and the retry loop would have
run its commits again. Firewalls and security modules can give that error at any time. Handshakes end
before a socket is handed over, so now every later error means "lost".

## Small requests that took great amounts of memory

Found by reading, and each now has a test.

- Storage looked at its budget only between groups of up to 1,024 batches, and an append of one byte
  stores a whole new value. A server catching up on a few such keys could take a gigabyte, and would
  again after each restart. It now looks after every batch.
- Reads that had waited for one version were all answered at once, whether or not the caller was
  reading. With 500 scans, a node passed its test's limit of 256 MiB twice over. Such reads are now
  refused while the caller has 8 MiB unread.
- One `Measure` of a few kilobytes, asking where to cut the same range 1,000 times, did the same. Cuts
  are now given for one range at a time.

## Three limits that nothing enforced

Found by reading, and not reproduced. A register or identity over 1 MiB, which thousands of recoveries
with the trim point pinned could make, was written but then read as damaged. The key of any read or
clear could become a shard's bound, even one too long for the map. A caller that gave two streams one
id left the first running for ever.

## One small transaction could take more memory than its replicas had, at every restart

Found by reading. One transaction appended a byte to each of 1,500 values of 99 kB, and a node with a
limit of 256 MiB took 648. All three replicas apply the same batch, and replay it after a crash, so a
larger one would have lost them the shard for good. A proxy cannot refuse it, since it does not know
the values' sizes. Storage now applies such a batch to one slice of its keys at a time, and treats each
slice as it does a copied chunk (`storage/store/heavy.rs`). Only 3 seeds in 500 got there,
so the simulator was also run with the threshold set to zero: 1,500 seeds passed, 656 of them through slices.
With a workload made for it (`bulk`), 243 seeds in 1,500 now get there at the shipped threshold.

## A log on a full disk stopped all commits, with machines to spare

Seed 42299 at a3b0caa. Two of five disks were full. Once their storage had been drained they reported no
error, so they were made logs again, and admission then refused every commit because a log's disk was
nearly full. Placement now avoids disks near the reserve, and a log below it is replaced if it can be.

## A cloned data folder was not noticed

Seed 46788, shortly before 76f65d4, by accident: the simulator gave one node an old image of another's
disk, so two running nodes had one id. The distributor counts them as one server, so a cluster of three
stayed at two copies. Status gave the right count, but not the reason.

We found no way for it to lose data or give a wrong answer. Storage's rule does not mention ids, a
restarted log or coordinator is not believed alone, and when the distributor turns from one twin to the
other, that is an old disk coming back. Clones are now a fault of their own (311 of 1,500 seeds, all
passed), which ends when the copy is emptied. Status names the pair, and twins are no longer founders
together, which had put one server in a shard's owners twice. Nothing renames a twin by itself: the
cluster cannot tell which is the copy, and the wrong choice would throw away a good replica.

## Clearing a range again and again took quadratic time

Found by reading. A write ended the gap that it fell in, so with keys that go down, each clear of the
range walked all the dead keys again. One transaction of 40,000 such pairs held up every replica for
6.5 s, and the limit allows six times as many. The rest of a gap is now kept if it holds many keys,
and 250,000 pairs take 0.8 s (both on a busy machine).

## An old disk waited for ever for a batch that no log had

Seed 2725 at b2c1518, on three machines. Two came back with old disks, which lost them some batches in
their logs, and the cluster healed: all of storage had those batches on disk. Then the third came back
with an older disk still, and needed them. They were not trimmed yet, and now never would be, because
this server held the trim point back; and there was no fourth machine to replace it. A server now copies
afresh once all three logs have said for five seconds that they lack its next batch, provided that other
servers answer for all its shards. If one of those logs is gone for good it still waits, until a spare
machine replaces it.

## Two survivors could start a generation

Found by reading; this and the next two are staged in the simulator's `incidents.rs`. Depleted
coordinators may only appoint new ones, but that was checked only before a recovery began. If a machine
was declared lost while one was waiting, the generation's record was chosen on two disks. The recovery
is now put off, and the next controller makes it.

## Nobody could delete their way out of a nearly full disk

Below the reserve every application's commit was refused. Those that only clear now pass, until a quarter
of the reserve is left. An idle cluster also wrote 40 kB/s of empty batches to each log, and now writes
one every 250 ms instead of every 100. Much rarer ones would set off storage's hedging and the
sequencer's complaint, so this slows the loss of space while the trim point is pinned, and does not stop it.

## A crowd of large commits caused a recovery

At its bound on half-received frames a node hung up on the largest, and a batch is always a little larger
than the commit in it. 150 commits of 4 MB on nodes with 256 MiB showed it. A node's connection that has
carried a batch now goes last. Batches alone could still exceed the bound: [payloads-overflow-logs](bugs/payloads-overflow-logs.md).

## Many appends to one key stalled its replicas

Found by reading. Each append copied the whole value twice, even one that did not fit. A batch of 600,000
took 3 s in a unit test. Within one version storage now appends in place, and it skips an atomic operation
that changes nothing. The same test takes 0.1 s (both on a busy machine).

## The simulator excused clients that could have helped themselves

A client counted as stranded, and was restarted, once its seeds and coordinators were all destroyed. But it
also tries the pipeline's nodes and the map's holders, so a hang there would have been hidden. Those must
now be gone too.

## One bad block on each replica lost a whole shard

Found by reading, and reproduced in the simulator (`sim/src/staged/bad_blocks.rs`, seed 0: no copy was left) and
with flipped bits in real files (`cli/tests/operations/damage.rs`). A server wiped its engine at the first
bad checksum, without knowing that any other copy was whole. It now sets the store aside, serves what is
intact, and discards it only when it is no longer needed: see [storage-damage.md](storage-damage.md).
The real test first passed on the old code too, since restarted logs had not trimmed yet, and the founders
replayed everything from them.

## The engine's power-cut test believed answers from after the cut

It failed once on a loaded machine: "write 279 was durable, but 277 came back". It cuts power by shutting ext4
down under a running process, and a sync that races with that can succeed without effect. A bare loop of
appends and `fdatasync`, with no RocksDB, lost an acknowledged write in 205 of 2,512 cuts, and in none of
3,027 when answers after the start of the cut were ignored. The test now ignores those too. The failure
itself did not recur, so this is its likely cause and not a proven one.

A second, separate loop agreed: 16 losses in 1,066 cuts, and none by the new rule. But the corrected test was
less strict. Both versions caught a `make_durable` that does nothing or does not wait, in 3 runs of 3; only the
old one caught one that swallows I/O errors (3 of 3, against 0 of 3). `a_sync_that_begins_after_a_power_cut_fails`
now catches that, without a race.

## A recovery recruited the other node of a dead machine

On separate machines with two nodes each, a silent failure paused commits for twice the patience. A proxy's
complaint came before the second node's heartbeat was missed, so that node was made a log, and waited for.
Now all nodes of a machine go to the back of the line for five seconds after one of them fails.

## Overworked servers could not be relieved

After a bulk load on 40 machines, shards left the three saturated founders at 8 MB/s. They were always a
little behind, and so refused each copy's fresh version. A copy now waits up to 2 s for its source.

## A clean stop sometimes ended in an abort

The rolling restart failed once in about a dozen runs, and that run's message was lost. Stopping nodes in a loop under load
then showed 3 aborts in 131 stops, with "pthread lock: Invalid argument": `exit` ran RocksDB's static destructors while
its threads were still flushing. That rate fits the lost run, but does not prove that it was the same. The roles had been
handed over by then, so only the exit status suffered. A node now leaves by `_exit`: 0 aborts in 456 stops.

## Not a bug: the engine's power-cut test beside the fault harness

It failed once with an I/O error on opening, while `ledgerline-faults` was starting. A new mount namespace copies the
test's mount and keeps the shut-down file system alive, so mounting it again gives the same dead one. Starting any
namespace during the test fails it 3 times in 3; alone it passed 12 times in 12. The test is unchanged: don't run the two at once.

## A storage server waited for ever for an entry that only silent logs might have

Two machines of three came back under other names with old disks, and were declared lost. The third log said that it lacked
the entry that one of them needed, but a server gave up only once all three members had failed together, and a connection to
a machine that is gone stays silent for seconds at a time. Its shards stayed at two copies (seed 891140901, on a branch that became
a38ce74, where it need not replay). Our first fix, to count a failed member like one that lacks the entry, changed nothing. Now refusals are counted,
whatever the others do (2383b49).

## A blank log in an outage made a sound storage server give up its store

Found in review, in the first 300 seeds after the fix above (seed 7000154 at 2383b49). While no recovery is possible, a log that has
come back blank refuses the next entry, which does not exist yet, and the count of refusals ran out. The server then stopped
following while it asked whether others serve its shards. If they did once the outage was over, it set a whole store aside. If it
had the only copy, reads waited for the question's timeout of a minute. It now goes on following meanwhile, and gives up only if
the entry has still not come five seconds after the others have answered.

## `ledgerline check` no longer read the disks

Found in review. Digests were answered from the new pages in memory, so while a server's data fitted there, the check that is
meant to find bad blocks read none. A damaged server without room also took two such digests as proof that it could discard its
own copy. A digest now always goes to the engine.

The cache had blinded the simulator in the same way: in 300 seeds it evicted a page in 3. A seed now draws the cache's size, which
is nothing in a third of them, and the audit compares every replica's digest with the model as well as its scan.

## Starved machines made recoveries loop, and then clients

Found by the simulator's famines: up to 47 recoveries in three minutes, and later a client that changed its route for ever.
[starvation.md](starvation.md) has the causes and the fixes.

## A thousand nodes elected controllers without end

`crowd` on 16 cores had 260 elections in 18 s. After each, every node asked all five coordinators for the controller, with an
8 KB record in each question and each answer. The coordinators waited in that crowd for longer than their 40 ms between tries,
so they stood again. Now a record goes only to whoever lacks it, and the wait doubles with each contest in a row (46c102f).
Starved of processors, the same cluster still has about two elections a second.

## Losing two machines also cost a proxy

Found on 15 machines, which stayed behind their load for 170 s through a run of partitions. The count of proxies followed the nodes
that were up, so 26 of 30 meant one proxy for two. Reading the code showed three more ways to lose capacity just when it is needed:
see [scale](scale.md#catching-up). All are fixed in b0fef2c.

## Status showed half the commits

It took the busiest resolver's count, which was right only while the last resolver saw every transaction for its fence key.
Dealing those out broke it. An attempt now counts where its fence key is read, and status adds the counts up (b0fef2c).

## A node that came back from a partition was taken for dead again

Seen twice on separate machines: a few seconds after its roles had returned, it had "closed its connection", which cost two more
recoveries. By our reading, TCP had at last delivered a heartbeat on a connection that the node had given up, and then its end. That
heartbeat displaced the live one. Heartbeats now say when they were sent, and one that was overtaken is ignored.

In the same run, a log on a slow disk was replaced by the other node on that disk. A machine's nodes now share a charge of slowness
(both 6c4bda1).

## Others, told where they were found

| symptom | cause | fix | told in |
|---|---|---|---|
| A dead owner that nobody could replace filled the logs' disks | Its shards had nowhere to go, so nothing was trimmed | Stand-ins (e456e39) | [trimming-and-memory](trimming-and-memory.md) |
| A client that could not reach the only proxy did nothing until the link healed | The cluster saw no fault | Pings and relays (ce36391) | [client-routing](client-routing.md) |
| Behind such a link, a few saves still took 3.9 s | They waited for turns at a resolver that was out of reach | Its link is watched too (10cd917, 98550a5) | the same |
| Roles came back 13 s after a partition had healed | A connection with only abandoned calls sat in TCP's back-off | It is closed if it owes any answer (3e4755b) | [failover](failover.md) |
| Roles never came back from a storage node | Only the class `storage` counted as a bad place | Probation, and a trial (abe18ea) | the same |
| A coordinator that had been cut off deposed the controller | It had promised itself a higher ballot | Candidates canvass first (6cae75b) | the same |
| `declare-lost` took a machine that was running | It asked only the controller, and is used when there is none | It looks for signs of life (99f0209) | the same |
| A node that had just started was made a log, and did not answer | It was still reading its old segments | Such a node is not recruited (3cdbd19) | [scale](scale.md) |
| Lines of turns grew all through an overload | Every batch woke every holder, and a retry held its line while it waited for admission | Neither does now (e60e16a) | [admission](admission.md) |
| Commits stalled for tens of milliseconds | Deleting a large file stopped the disk | Files shrink in steps (d975b6e, 32a1280) | [log-disk](log-disk.md) |

## Not a bug: a commit in doubt landed during the simulator's audit

Seed 10009916 at 2683dbd found a row on a replica that the audit had not read a moment before. The network had held that commit for
1.66 s, its sender (the `stubborn` workload, which never resolves) had it as unknown, and it landed once, 40 ms after the audit's read. P4 allows that. The
audit had assumed that nothing more could commit. It now waits for held requests, so such a commit is judged like any other: had the
client been told "not committed", the seed would fail. With that, the same commit lands at the same version, and the seed passes.

## Two hung disks kept a recovery going round for a minute

Seed 1798799097413485 at f74ac9f, the first such in some 130,000. The disks of two machines hung, under five nodes in all. Each attempt to recover
made one of those nodes a log, waited for it, and put it on probation. But a trial tests links, not disks, so every node was pardoned
2 s later, while the next attempt, with twice the patience, was still waiting for another. The waits went 0.8, 3.2, 6.4, 12.8 and 25.6 s.

A node now reports how long its log has been waiting for a write. While that is longer than the patience, no node of its machine is made a log
if any other can be. So a hung disk costs at most one attempt. The same seed now recovers in 4 s, and a staged test hangs each pair of five machines.
Status had also gone on naming logs that had long since answered the seal.

## Not a bug: a siege of two machines, when a third was corrupt

In seed 701846, on a branch that is gone, a store had been corrupted, and nobody had read the bad place yet. So status said that two failures could be survived, and the
siege cut off two other machines. Then the corruption was found, and some shards had no copy within reach. Nothing was lost or answered wrongly, but the
siege demands progress, and that was three failures. The storm already counted unnoticed corruption among its two; now the siege counts a corrupt store too.
Its first version also counted flipped bits in logs, which a second reader found laxer than it need be.
The lesson for operators is real: nothing scrubs by itself, so run `ledgerline check` regularly.

## Found by a newcomer's reading

Each was shown by a test first. Most are in `sim/src/staged/losses.rs`.

- **A cluster of three stopped for good if a lost machine was erased and came back under its name,** which is what `declare-lost`
  itself advises. The survivors forgot a declaration only when a generation began, and began none while a coordinator's machine was
  declared lost. So they appointed the newcomer, took it for lost, and appointed it again, without end. The simulator and the fault
  harness always give a replacement a new name. What is said of a coordinator is now forgotten with its epoch (`host/src/lost.rs`).
- **The distributor never heard of a declaration that was made without a controller,** which is the usual case, or just before one
  changed. It waited out `replace_after`, and with no room for a third copy kept the logs pinned. Controllers now hand the list on in
  their orders, and a node that is told adds to its own copy of those.
- **A coordinator whose disk had failed or hung was never replaced,** since its node was up. With a hung one, status even counted its
  vote. After a third such disk, however much later and however large the cluster, no record could be chosen again. One that has
  been unable to vote for `replace_after` now makes way, if there is a node to make way for (`controller/succession.rs`).
- **A seed with a failed disk leaked a task every two seconds:** each reminder of the record waited for ever to be saved. It now gives up.
- **Status did not name the logs that a recovery waited for if none of them answered,** since it was brought up to date only by an answer.
- **One read at an absurd version left a quiet storage server "catching up" for good,** to readiness checks and to its own hedging of logs.
  The version was forgotten only when another read was parked. It now lapses after two seconds.
- **A record whose generation had no proxy, resolver or log team was decoded, saved and passed on,** and its readers index those lists. Only
  a node or an operator can send one. It is now malformed.

## Found by reading, and by trying bad input

The simulator could reach none of these: it runs no commands, and uses each layer in only one way.

| symptom | cause | fix |
|---|---|---|
| A second `Queue::push` in a transaction overwrote the first's items, and over 65,536 items panicked | Each call numbered its items from zero. A comment said to call it once | The transaction hands out the numbers (06d1da8) |
| `MemoryStore` panicked on a reversed range, and returned a versionstamp's template as data | It lacked the client's checks | It gives the client's errors (06d1da8) |
| `versionstamp()` never ended after a commit that was too large to send | Only those already waiting were told | The attempt remembers the error (854d382) |
| Renewing certificates with `authority.pem` locked away, as the guide advises, replaced them all with a new authority's | A missing authority was taken for a first run | It refuses if the others are there (a8d531a) |
| `dev --dir .` in an operator's folder removed the real cluster's file and certificate | It took them for leftovers of its own | It refuses, unless it has used the folder before (a8d531a) |
| A node with `--address 0.0.0.0:4500`, or port 0, joined the cluster | Only the form was checked | Refused, as are some other values that cannot work (a8d531a) |
| `ledgerline-sim --failures 0` ran 3 of 100 seeds, and passed | Zero failures had been reached at once | Refused (4d29a88) |

## Found by tracing stalls

[stalls.md](stalls.md) has the figures.

| symptom | cause | fix |
|---|---|---|
| The first load after a rest waited up to a second | A valve that a bulk load had shut was not steered while nobody came | A lull opens it (427710a) |
| 500 nodes on 8 cores fell seconds behind, and stayed there | Subscribers tripled the logs' work by hedging, and each read the same span from disk | Hedges back off, and reads are shared (747da96, 50fc3dd) |
| 2,000 new clients took 52 s to commit | Each went round all the proxies | Likewise (747da96) |
| A busy controller gave up dozens of nodes at once, and was replaced again and again | It took its own queue for their silence, and its rivals did not wait | 51f9278, 529e73e |

## Two copies on one machine passed for three

Found by the check from outside (seed 1013 at 4a9d1e3), as a cluster that never healed. It had three storage machines with two nodes each. Shards were moving between the nodes
of one machine when another machine's disk failed, so they ended with four owners. The distributor counted three live *owners*, called for no stand-in, and
dropped the dead one. That left copies on two machines, and let the logs be trimmed, so **two more failures could have lost acknowledged data**. Status did
say that there were two copies. Nothing was lost in the run.

Repair now counts machines, and keeps a dead owner sooner than a live one's neighbour. The planner's test model had counted owners too, and now counts machines.

## `declare-lost` did not know a machine that had just died

Found by the check from outside (seed 1011 at 99d2e1e). The machine had been the controller's and the distributor's, so the new controller had never heard from
it, and had no shard map yet. The command did look in the record too, but in its client's copy, which had not always arrived. Its test for a frozen process had the same race,
and `exclude` did not look there at all. All now ask for the record, and wait a few seconds for the map.

## Not a bug: a new node whose cluster file named only dead machines

In seed 30019487 at 99d2e1e, the last of the three machines in the file was destroyed 5 ms before a new, empty node first dialled. It never joined, and nothing could
have told it where to go. The guide says to correct the file then. The simulator's operator did that only for nodes that started later. It now also restarts
those that have never heard of a generation. A node that has must still find the cluster by itself.

## A coordinator with a hung disk was replaced by its neighbour on that disk

Seen in the logs of seed 1210300 of the check from outside. It took a second replacement to mend. Nodes on other machines now come first.

## Not a bug, but a limit: three of five coordinators destroyed

In seed 31030601 at 6ff2dfc, one of five machines was destroyed. Status said, rightly, that one more failure could be survived. The storm took four machines for healed
all the same, and destroyed two more, 4.4 s after the first and before that one had been replaced as a coordinator. The cluster then stayed down, even once all three were
declared lost. It must, since the newest record may have been on those three alone. The storm now spares a third coordinator, and does all else as before.
Forcing such a cluster to go on came later: see [foundings](foundings.md).

## A move looked for its only source at an old address

Seed 31093659 at 6ff2dfc. A shard had one copy left, and was being repaired, when that owner's address changed: a twin had briefly taken its id. The distributor
corrected the addresses of a moving shard only if something was wrong with the team that it was moving *to*. So neither the destinations nor clients could find the data,
until the move timed out after thirty times `--replace-after`. Nothing was lost. Owners' addresses are now checked during moves too.

## A server that was always receiving shards kept the store that it had set aside

Seed 33004645 at facb23f, and at 5196a72 too. A server found corruption, set its store aside, and a minute later still said that it was rebuilding, so the seed fails.
Some 75 tiny shards were moving at any moment. The old store was discarded only when the new one held *all* that was assigned, and there was always
a new move under way. No answer was wrong. Now the server waits only for the ranges that have been assigned to it throughout: any other, the old store never had or was free to drop.
With that, the seed's trace is the same up to 14.6 s, where the old store goes. A test needed a slow disk and a drain every second; mere growth, or drains alone, left gaps in which the old rule finished.

## Each failed attempt to recover left a copy of the tail

Found by reading. A log kept all that it was given for a generation that might yet be chosen, in memory and on disk, until some generation was.
With one disk of three hung, the other logs had seven copies of the tail after 40 s, and attempts that fail at once can come six times a second.
The attempts of one recovery now have consecutive ids, and a log that sees a later one drops the earlier, which was never proposed.
Each new controller may still leave one copy, since a log cannot know whether its predecessor's last attempt was chosen.

## Status advised `declare-lost` where it could not help

With three coordinators silent, it now says how many of them must come back, and the guide says what else can be done. A staged test shows
that a pipeline on other machines goes on serving meanwhile, which is the chance to copy the data out.

## Not a bug: the storm could still strike a third coordinator

Only destruction spared it. Now every fault that loses data passes over a coordinator if two others are destroyed or damaged. We did not simply stop forgiving
damage while a destroyed machine is a coordinator, which would also have spared machines that are not coordinators. No seed had failed this way yet.

## Freight could make a batch too large to send

Found by reading. A proxy takes a transaction of up to 40 MB with its framing, and a message has room for one such beside a full batch. But freight did not count
towards a batch's size, so a delivery or a late parcel could share its batch with a second one. The resolver or the logs then refused the message, which cost a recovery.
No answer was wrong, and our own client cannot send that much. Now more than 10 MB of freight has its batch to itself.

## A wiped node could not find its cluster, though the controller knew where it was

Found by a storm with far more destruction than usual (not committed), once in 33,000 such seeds. All three machines of the cluster file had been destroyed, and a fourth was added to the file.
Then that one was wiped. It knew only the dead and itself, and the controller, which tells the seeds the record, had started with the old file. So neither that node nor
`status` ever found the cluster, which was well. The controller now also tells up to eight nodes that have been missing for five seconds.
It cannot tell one that it has never heard of, and that the record and the map do not name: a wiped coordinator that stays down until it has been replaced still needs a good cluster file.

## Many large commits at once, and none got through

Found by a sweep in which nearly every commit was made to go as freight: 9 of 3,000 seeds stopped committing. It happens with the shipped settings too. Beside small commits,
large ones wait in line, and each is followed by a rest. The line was bounded in bytes but not in time, and 32 MB of it lasts over five seconds. So each was too old when its time
came, was sent and rested for all the same, and joined the line again. In the simulator, 40 writers of 1.1 MB made no commit in ten seconds, while small commits went on.
Now one that is over four seconds old is refused as overloaded, at no cost to the line, unless nobody waits behind it.
Two of the nine seeds still miss their limit, but their lines move: they are full of small commits, which only that sweep puts there, and few of those succeed.

## A configured count of roles forced them onto bad machines

Nineteen of about 114,000 seeds broke the promise of progress, 1763 among them. In those that we traced, the operator had asked for four resolvers or four proxies on five or six machines, and
then one machine became unreachable, or lost a link. The controller knew which. But a node takes one role of a kind, and the count was capped only by the nodes that were *up*,
so each recovery recruited the bad machine again, dozens of times a second. The count is now capped by the nodes that have no problem and room on their disks, and grows again with them.
Slowness that many machines share does not count, or overload would cost the cluster its proxies.
No answer was ever wrong. A sweep of 1,000 seeds had passed: it took a lasting fault and that setting together.

## A controller that recovered in vain stayed in office

The twentieth failure of that sweep was seed 9063255. The controller's machine could not be dialled, but two coordinators still had their old connections to it. So it heard from three machines, its own included,
and made generation after generation that could not work. No recovery was slow, and every rival missed as many machines as it did, so neither rule made it resign.
Now four recoveries in three seconds count as a stuck one, if the controller's own machine has a broken link.

## The blame for a broken link went back and forth

Seed 29074996, one of two failures in the next 87,000. Of a link's two ends, the controller blamed the one with no role. The other end was starved, so it lost its roles to the first, and became the one with no role.
That made 490 recoveries in ten seconds. An end that has a problem of its own is now blamed first.

The other was seed 29124201. A cluster of five machines had two declared lost and a third excluded. The survivors rightly write no cluster state to fewer than three machines,
but so they cannot accept the `include` that would give them a third. Adding a machine ended it, and nothing was lost.
Now an excluded machine is appointed coordinator if there would otherwise be fewer than three, as it already could be a log. So commits resume with no operator, and `include` works.

**The blame went back and forth once more,** in seed 1487 of the two bad machines: 770 recoveries in two seconds. The seed passed, and we saw it only by counting each run's recoveries.
Both ends of a link were on probation, so again the one with no role was blamed. Blame now stays where it is unless there is new evidence. And to end the whole class, no generation is replaced
by choice before it is one failure timeout old. In seed 1784, a machine that could not be dialled was recruited 350 times in a second, until the probes found it: the only others had stalled
within the minute, which counted for more than any blame. It now counts for less.
Such bursts are not gone: in seed 99, a controller that could not be dialled, and saw only three machines, recruited its own 420 times in 1.4 s, and then resigned.

## Dead machines crowded out the one that was back

The controller told the cluster state to the eight nodes that had gone missing last. A wiped coordinator that had been replaced, and whose cluster file named only dead machines, was therefore never found
if eight others had died since. It now tells all that it knows of, in turn. One that is still a coordinator was always found by the others. What remains is a node that holds no role or shard,
and that every running node has forgotten, as after a power cut: it needs a good cluster file.

## Nearly full disks took roles away

The cap on configured roles, above, counted only nodes with room on their disks. With all disks under twice the reserve, a cluster shrank to one proxy, one resolver and three logs. It also counted nodes that were loading
or had missed a heartbeat, and so gave them roles. Now only logs need room, and the cap applies when roles are placed, not to the shape that is wanted: else one late heartbeat would have been a reason to recover.

## A long copy kept the stream from becoming durable

The story of a rebuild among arriving shards failed on seeds 53, 57 and 65 of 240. In seed 53's trace, all 148 chunks that the server copied in 45 s were of "a range that had yet to
leave its engine": a founder's fresh store holds all keys, and drops them. Such a chunk goes ahead of the stream's segment with the drop. On a slow disk there was always another
chunk, so that segment was never written, and nothing of the stream was durable. The rebuild waits for just that, and so do the logs, to trim.
Now no chunk is fetched while a segment is due behind the others. Seeds 1 to 400 pass.

## Three pauses of over ten seconds, in 100,000 seeds

All at e63ecf5, and all after stalls had made the failure timeout grow.

**Each controller resigned just before it would have found the fault** (seeds 31069038 and 31086642). The sequencer's machine could be dialled but could not dial, so it sent no heartbeat and no complaint.
A new controller gave a node that answered its roll call four timeouts and a second to send one, and resigned for being stuck after four timeouts. So did each successor. A node that all commits wait for now gets two timeouts.
The cause is from the traces and the code. The fix changes both runs before the fault, so their passing proves nothing, and no story stages it.

**Roles stayed on a node that nobody could dial** (seed 31024957). Its own commits went on, so nothing complained. `status` called it unreachable, but a move for a problem had just been made to wait for a rest of twenty times the timeout's growth,
to end a loop on starved machines. An unreachable node no longer waits. With only that change, the same run recovers at the moment of the verdict.
By reading, a hole remains: only the first node with a problem is looked at, so a slow log can hide an unreachable proxy.

## An overloaded resolver was replaced, and so was each successor

At 250,000 saves a second on 120 machines, one of two resolvers fell 250 ms behind. The sequencer complained of any batch that had waited that long, so there were two recoveries a second until the load was gone.
It now complains only if the resolver has answered no batch at all for a timeout. We have not been able to repeat that run since, and no test overloads a resolver.

## Not fixed: a lossy machine can cost three recoveries

The story of a machine that loses 3% of its packets fails on about one seed in twenty (6 and 39 of the first 40). Two or three losses in a row are 0.6 or 1.4 s of silence, and that can come before enough losses have been counted.
It then passes for a dead node, a stuck log or a broken link, sometimes the other end's. Roles move, return after two seconds, and move again at the verdict.

We tried counting each node's losing links, to pick the end to blame and to keep a machine on probation. Five of 120 seeds failed as before, since the silence comes before any count.
The cure is probably a shorter retransmission timeout, which Linux allows since 6.15.
