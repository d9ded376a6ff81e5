# large-commits-outrun-storage

**As it stands:** partly fixed. Many writers of large commits could keep storage seconds behind for as long as they wrote, so that no read was served, which breaks G14. No answer was wrong.
Now commits of over 64 kB are stopped after about two seconds. If in that time they get in more than storage applies in ten, reads still wait that long.
So they can beside smaller commits. If storage takes only a few MB a second, reads may wait for as long as the writers go on.

**How it showed.** On real processes, beside ten writers of 9.9 MB through six proxies, a client had no read for 16.6 s in one run, and 11.0 s in another ([payloads-pass-budget](payloads-pass-budget.md)).
In a new run on four cores, replicas fell up to 13 s behind, and `status` said so all along, while the large commits went on.

**Cause.** A backlog slows only read versions, and each proxy always gives out fifty a second. That is far more than storage can take of commits of megabytes. Those were refused only if one client made most of them,
and spaced out only beside small commits, to one a second at each proxy.

**Fix.** A gate, which [an allowance](../fair-admission.md) has since replaced. From a backlog of 250 ms, which is storage a little over a second behind, a proxy refuses commits of over 64 kB as overloaded. A mutation counts as 256 bytes more.
That lasts until the backlog is down to the usual 40 ms. The backlog may have another cause, so after 4 s a trickle passes: 1 MB a second in the cluster, and at each proxy one commit in 8 s at least.
While a disk is nearly full the gate is open, since only clears commit then.

**First tries.** The stories first had storage that takes 2 MB a second, and then 4, with 7 offered. Reads still waited for over 10 s, also once the trickle no longer began at once.
A replica that is itself slow leaves its log as slow about once a second, and so probably receives up to 2 MB twice each time. That was left as it is, and is part of what stays open.

**Tests.** `reads_go_on_beside_large_commits_that_outrun_storage` and its twin for commits of 100 kB failed before. They offer 15 MB a second to storage that takes 10. Reads now wait for 3 to 7 s at worst.
`reads_go_on_beside_large_commits_that_are_ten_times_too_many_for_storage` is expected to fail.

On real processes, with a proxy frozen for 8 s, the longest wait for a read was 0.4 to 1.0 s in three runs with the fix, 0.6 to 5.1 s in four with an earlier form of it, and 1.1 to 6.5 s in four without. None reached 10 s. About as many large commits were served.

A load of 500 MB by `bench bulk`, into an empty cluster of seven nodes, took 9.9 and 10.2 s, and 9.6 and 9.8 s before.

**Cost.** No format or message changes. Bulky commits are refused, and must be sent again, in any serious backlog, also one that they have not caused. That includes a load into an empty cluster which is ahead of the spreading of its shards.

**What a full fix needs.** A proxy learns of the backlog only once storage is a second behind. To stop sooner, it would have to know how many bytes storage has yet to apply, which no message tells it.

**Second reader.** Smaller commits do the same harm, with the fix or without: each proxy still lets fifty start in a second. Ten clients with commits of 50 kB, beside storage that takes 10 MB a second, kept a read waiting for 17 s, until the story ended.
See *Smaller commits* below. In the test that is expected to fail, the trickle alone is all that storage takes. A read waited for over 30 s there on each of 11 seeds, so it does not fail by chance.

Nothing was starved. In lasting backlogs from 10 to 30 writers, some of them bulky, a commit of 2 MB and one of 1,000 clears each got through within 7 s. Who gets the trickle is chance, though, so more bulky writers mean a longer wait.
By reading: the distributor's commits and fences have system priority, and pass the gate by. A restore's do not, and are refused and retried like any others. Random seeds did not close the gate in 400 runs, so only its own tests do.
The scenario `huge` held on real processes, with no recovery.

**Smaller commits.** While the gate is closed, and a proxy's rate limiter can go no lower, commits of 4 to 64 kB now get a trickle of their own, of 1 MB a second in the cluster. Until then they are left to the limiter, so an ordinary overload does not meet this rule.
Yet smaller ones come to at most 200 kB a second at each proxy. `reads_go_on_beside_commits_of_50_kilobytes_that_outrun_storage` is the second reader's case, and failed before. It has not been tried on real processes.
The cost is in throughput, since the gate opens and closes in turn: with commits of 30 kB and storage that takes 6 MB a second, reads went on, but only 66 MB were written in 20 s. In a backlog of another cause, such commits are slowed too.

**Undone.** With the gate always open, `reads_go_on_beside_large_commits_that_outrun_storage` and its twin for 100 kB, as they now are, failed on each of seeds 1 to 3: no read within 10 s.

**Second reader,** of that rule, with ten writers for 40 s on one seed. Beside them one client read, and two made commits of 8 kB.

| commits | storage takes | proxies | longest wait of a read, before | now | MB committed, before | now |
|---|---|---|---|---|---|---|
| 50 kB | 10 MB/s | 6 | to the end | 4.8 s | 398 | 314 |
| 30 kB | 6 MB/s | 6 | to the end | 7.9 s | 240 | 114 |
| 30 kB | 6 MB/s | 1 | 11 s | 12.5 s | 120 | 123 |
| 8 kB | 4 MB/s | 6 | to the end | 21 s | 82 | 54 |
| 60 kB | 3 MB/s | 6 | to the end | to the end | 545 | 66 |

So the rule helps, but reaches less far than the known issue said. That now has wider words, and `reads_go_on_beside_commits_of_8_kilobytes_that_outrun_slow_storage` is expected to fail.
A blind commit of 8 kB waited for up to 2.3 s, and in the last case 10.5 s, where it had waited for 0.6 s at most. No rate is promised in a backlog: the stories' 70 MB is about a third of what their storage takes, and the 66 MB above is over half.

**Tried, and not kept:** the allowance of 4 kB from a smaller backlog on, and until the backlog has ended. The story with commits of 8 kB, on one seed:

| from a backlog of, ms | 500 | 250 | 100 | 50 |
|---|---|---|---|---|
| every read within 10 s | no | yes | yes | yes |
| MB written, of the 70 that it demands | | 39 | 42 | 34 |

The story with ten times too much failed as before, even from 50 ms. The backlog is a lag in time, so it goes on growing for seconds after commits have been stopped, and no threshold on it both serves reads and keeps storage busy.
A lower one would also stop the main job's saves, which cost 12 kB on average, for 4 s in any such backlog.

**Tried, and not kept:** a replica whose own thread is over 90% busy does not leave its log as slow, and the allowance does not rise again until the backlog has ended.
With both, the story with commits of 8 kB served every read, and wrote 68.4 of its 70 MB. But the one with 50 kB then failed, probably since its backlog stayed between the two allowances, and the one with ten times too much failed as before.
That one cannot pass as it is written: it demands 70 MB in 20 s, and prompt reads, of storage that takes 1 MB a second.
