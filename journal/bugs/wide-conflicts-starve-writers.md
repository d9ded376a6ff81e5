# wide-conflicts-starve-writers

**As it stands:** partly fixed. For a part of the time, a write to the range of an exclusive turn is refused even if its transaction has not read there. So is one that only pretends to hold the turn. A transaction that takes over a second can still starve.

**How it showed.** In `sudo scripts/check-promises hostile connections=200` at 2b590f4, a client kept writing a conflict range over the users' keys, and read nothing. They kept 7 to 17% of their commits, and at 47d7ca3 8 to 22%. A quarter is demanded.
With one connection they kept all. In the simulator, five such writers left them a third with 0.2 ms between machines, and about 1% with 1 ms.

**Cause.** Each such *blind* write must abort whoever has read those keys (P3). An exclusive turn kept out only those who read and write its range.
And a write across several lines ended the turn in only the last. The other holders lost too, and were charged as if they had wasted their turns.

**Fix.** `resolver/reservations.rs` refuses a blind write that meets an exclusive turn as overloaded, so it still never conflicts. Once the holder has written it, the range stays closed to blind writes for 50 ms.
Anybody can take turns without end, so that happens only in the first half of each 1.2 s, or the first sixth if the write covers just a part of the turn's range.
Those periods go by version, so all resolvers are open together. A turn whose range was written is no longer charged as wasted. No message has changed, and a refusal can make no answer wrong.

In the same scenario and seed, at a load average of 40 on 32 cores, the users kept 82% and 81% beside `wide-conflicts`, and 73% and 72% beside `many-wide-conflicts`. With one connection they kept all. That is one run each.

**Tests.** `blind_writes_of_a_wide_conflict_range_leave_others_a_quarter_of_their_commits` failed before, and now keeps about 40%.
`blind_writers_that_never_pause_leave_others_a_quarter_of_their_commits` keeps about a third, beside conflict ranges, range clears or plain sets. Without the 50 ms that was 25 to 28%.
`endless_turns_leave_blind_writers_most_of_their_commits_or_at_their_own_key_a_quarter` turns the rule against honest writers.

**Cost.** A set, a clear or an atomic operation can be refused, and retried after 50 ms or more, where another transaction has lost twice over its key.
A hostile client can use that. With endless turns over all keys it leaves blind writers about 80% of their commits. They used to keep all. For turns at their very key, see [turns-slow-blind-writes](turns-slow-blind-writes.md).

**A forged turn.** A resolver believed a commit that said it held a turn, so one that also *read* the reserved range passed. With a read version from the future it conflicted with nothing. Eight such connections left the users no commits at all.
A proxy now tells the resolvers which client sent such a commit, and one that is not the holder's is refused whenever a blind write would be. Nor can turns of its own hide those of others any more.
`a_writer_that_pretends_to_hold_a_turn_leaves_others_a_quarter_of_their_commits` failed before, and now keeps about 30%. It has not been tried on real processes.

The sender is eight bytes after the last range of a share (`protocol/src/share.rs`). No layout has changed, and resolvers of 3cd6cf4 and 9d21692 do not read so far. Their proxies send none, and are believed as before.
A client is a certificate on a host, so a true holder looks like another if its commits go through a relay, or leave from a second address.
A resolver therefore doubts other senders only if the holder has sent a commit with a turn under its own name, since the read version with which it lost. A relayed holder is not refused, and not protected from pretenders either.
One whose address differs from proxy to proxy can still be refused, in up to half of its exclusive turns.
So is a client of an earlier build at its second resolver, where it has no turn and cannot be told from a pretender: in one seed of [hot-keys-at-two-resolvers](hot-keys-at-two-resolvers.md), such clients went from 41 commits a second to 19.

**Slow transactions.** An attempt of over 0.6 s did not fit in the time for which blind writes give way, or of over 0.2 s if they covered only a part of its range.
The first fix let a client have a slow turn *extended* now and then, at any time. That made a new bug: the extensions came on top of the half, and the guide was weakened to fit.
Beside squatters with quick and slow turns, 57% of blind writes were refused, and 22% of those that covered a part of the range.

Now the time is taken out of the half. In one period of twelve, the *slow period*, blind writes give way to slow turns for all of its 1.2 s. In the others they give way for 540 ms, or 105 ms for a part.
That makes 49.6% and 16.4% of each 14.4 s. A claim is slow if its last attempt took over 52 ms. If its transaction has been losing for 2.4 s, and blind writes have lately spoiled a slow turn at that resolver,
it waits up to 3.5 s for the slow period, outside of its line. The extensions and their accounts are gone, and the guide has its old words again.

Paying an extension back afterwards was not tried. Each resolver would keep its own account, so a write that meets turns at several could still be refused for more than half of the time.

| test | before | now |
|---|---|---|
| `slow_turns_among_quick_ones_refuse_blind_writes_for_half_of_the_time_at_most` | 57% refused | 49.5% |
| `slow_turns_among_quick_ones_refuse_writes_of_a_part_for_a_sixth_of_the_time_at_most` | 22% | 16.3% |
| `slow_turns_among_quick_ones_leave_blind_writers_most_of_their_commits` | they kept 73% | 83% |

`a_slow_job_commits_beside_blind_writes_of_its_key` and `..._of_a_part_of_its_range` failed before either fix, and still pass. In `slow_jobs_of_several_clients_all_commit_beside_blind_writes`, six jobs of 0.9 s take the slow periods in turn.
While each claim woke by a timer of its own, one of them had no commit in 130 s on three seeds of four. No slow job has been tried on real processes.

**What that costs.** Beside constant blind writes, all slow jobs at one range share 1.2 s in every 14.4, so a job of 0.9 s commits four times a minute, and one of 0.3 s no oftener. Jobs of 0.1 to 0.2 s no longer fit in the other periods, if the writes cover only a part.
Blind writes may be refused for 1.7 s on end. Quick transactions have 45% of the time and not 50%, and beside hostile blind writers keep 29 to 37% of their commits, where they kept 30 to 40%.

With both fixes, at a load average of about 50, the users kept 84% and 72% beside `wide-conflicts`, and 66% and 59% beside `many-wide-conflicts`, in one run with 200 connections.

**What is left.** A turn lasts a second at most, so a longer attempt can starve beside constant writes of any kind. `a_job_of_two_seconds_commits_beside_constant_writes` is expected to fail.
It can commit only if all writers of its keys stop for as long as it takes. Longer turns were not tried: any client could then stop a range for as long. At most 64 claims wait for a slow period at one resolver, 16 of them from one client, so four hostile clients can leave a slow job only its luck.

**Wrong guess.** At 39c3c95 the scenario left the users about half, so we suspected the fix of [turn-idles-hot-key](turn-idles-hot-key.md). With that undone, one run left 17 to 26%, which fails too.
The share depended much on latency, and so on what else the machine was doing.

**Second reader.** Found no wrong outcome, by reading and in the simulator. Nothing was run on real processes. Any resolver's refusal aborts the whole transaction, as a conflict does, and fences are never refused.
`a_blind_write_that_one_resolver_refuses_leaves_nothing_behind` counts adds at two resolvers, some in large commits. Commits in doubt, backups and restores were not run beside turns.
The C API gives 1037, which `on_error` retries. The guides promise that adds and pushes do not conflict, which still holds, and not that they are never refused.
Beside honest clients that read and clear their counter, ten adders kept 80 to 100% of their commits, with up to seven retries. Beside a queue's consumers, producers kept 97% or more, and were never refused. That is one seed each.
The reader showed what is left by the two tests above, and counts the hostile use of turns as a new bug. It is the lesser one, since writers keep a third, so the fix stays.

**Second reader, of forged and slow turns.** Found no wrong verdict and no panic: both rules can only turn a pass into a refusal, which records nothing.
`a_share_of_any_length_has_all_its_ranges_or_is_malformed` cuts and pads a share. Real clusters with TLS ran this build's proxies with the resolvers of 3cd6cf4 and of 9d21692, and the reverse, beside hot keys, and kept every promise that was checked.
Each fix had brought a new bug for honest clients, and both are fixed above:

- A relayed job at a busy key fell from 242 commits in ten seconds to 45. It now makes 228 (`a_job_whose_commits_are_relayed_keeps_its_turns`). The users beside a pretender keep what they did.
- Each client had a 32nd of the time for its extensions, which have since been replaced. So forty clients with jobs of 0.15 s left the blind writers of a part of their range 23% of their commits, and kept some waiting for nearly 5 s.
  They now keep 72% (`slow_jobs_of_many_clients_leave_blind_writers_most_of_their_commits`). In a longer run they made 6,327 commits, against 6,904 with no extensions at all, and the jobs 48, against 32.

**One run of `hostile connections=200` broke A4** after those fixes: beside `many-wide-conflicts` the users kept 20% and 19%, at a load average of about 50, with the pipeline's processor saturated.
Three later runs, at about 30, left them 60 to 67%. At that load 9d21692 left 69 to 79% in two runs, and the build before the second reader's fixes 69% in one.
So overbooked cores are the likely cause, which has not been shown, and the fixes may cost a few points. Beside `wide-conflicts` the users kept 69 to 76%, and beside `slow-turns` all.

**Second reader,** of the fixed schedule. It had brought a new bug. One client that wrote blindly, and took one turn in each cycle, could have every slow period. A job of 0.9 s then had no commit in 105 s on three seeds of three. With the extensions, one of 0.7 s committed every 10 to 25 s.

- It said that it was the oldest. Now clients that wait at the same keys go first by rotation, and ahead of all who have not waited. The job has every second slow period (`a_client_that_says_it_is_the_oldest_does_not_get_every_slow_period`).
- Or it began its turn just before. Now a turn ends when the slow period begins, or after 0.1 s, if another client waits for that period there (`a_turn_that_begins_just_before_the_slow_period_does_not_take_it`).

Both stories failed without these rules. The cost is that an honest turn too may be cut short, once in a cycle. No message has changed.
By reading, the new unit test is as strict as the promise, and 1.7 s of refusals on end is no more than an extension could add up to.
Before these two rules, `turn-wait`, `hot`, and four attacks of `hostile` with one connection for 15 s each, held on real processes at a load average of 35 to 60. The users kept 93% or more.

**Another reader,** of those two rules, by reading only. No panic, and no way for one client to escape the rotation at the job's own keys, was found. Those who waited are woken before a write in the same batch can end a turn.
The rotation compares the claims' keys and not their lines, so it does not count a client that goes first at other keys of one wide line. That was not tried.
