# expire-after-leap

**As it stands:** fixed. `expire --keep` counts only the versions of stretches in which they kept pace with the clock, and the backup marks every leap.

**How it showed.** In random mixtures of outages, leaps and wrong clocks, `--keep` began too late, and so would have deleted versions that it was asked to keep. It took a worker's clock that had been behind, and a later leap of the versions,
as in an import, a restore or a forced recovery. The command's own clock was right.

**Cause.** [backup-wrong-clock](backup-wrong-clock.md) relied on three measures. But two of them turn a time into a version by the worker's readings, and the third counted a leap as time.

**Fix.** The third counts back over the stretches without a break (`Clock::count_back`). Neither a leap nor a jump of the clock adds to it, unless both come between the same two readings and are of the same size.

**The limit, for what 7f152596 and earlier wrote.** In that one case the readings are exactly those of a backup in which the time did pass, idle and with a right clock. So no reader of the backup can tell the two apart, and one that distrusted both would never expire anything.
The leap and the jump must agree to 0.2 s and fall between two readings, which are 0.25 s apart while a worker runs. And the command's own clock still keeps the versions, unless it shares the jump, or the jump put a slow clock right.
The cluster does know its leaps of over 15 s, for the age of holds. So `expire` without `--from` also counts back by those, and is not fooled. Test: `a_leap_is_no_part_of_the_time_that_is_kept`.

**Leaps are now stored.** The worker marks a reading (`follows_leap`) unless it has seen that no leap came before it, and a stretch that ends in a mark is not counted.
It marks its process's first reading, one whose version has outrun the monotonic clock by 0.1 s, and one after a leap that the cluster has recorded, which covers a monotonic clock that jumps too.
The mark is part of version 2 of the page format. An artificial break was the other option, but it would have made `restore --time` refuse the seconds around every change of worker.
Test: `a_leap_is_not_counted_as_time_although_the_clocks_jump_as_far`, which the mutant `backup-forgets-leaps` fails.

**Tests.** The last case of `an_expiry_keeps_its_days_whichever_clock_is_wrong`, which failed before, and `no_mixture_of_mishaps_spoils_a_time_at_which_the_clock_was_right`, which found it after 7,000 cases and has passed 300,000 since.
The case before that one now keeps a second more.

**Cost.** `--keep` keeps more: a quarter of a second for each break, and the whole time for which the backup was stopped, if there was a break meanwhile.

**Second reader.** Read the fix, and ran the random mixtures for 200,000 more cases. Found nothing.
