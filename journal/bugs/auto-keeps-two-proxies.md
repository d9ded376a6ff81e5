# auto-keeps-two-proxies

**As it stands:** fixed. After `configure --proxies auto`, a small cluster on busy cores kept two proxies, although the guide gives it one until that is busy for 85% of its time (X10). No answer was wrong.

**How it showed.** `sudo scripts/check-promises auto` at 757c67b and 9d21692, at a load average of 15 to 36. In a like cluster, the two proxies' nodes were busy for 36 to 47% of the time together.

**Cause.** The last two proxies join only below 30% together, since they may have parted for their networks' sake, and would part again. That rule also kept a number which an operator had chosen.
So did the rule by which a shrinking cluster keeps its proxies.

**Fix.** From `--proxies auto` until the next recovery, and for a minute at most, neither rule applies. The cluster gets the number for its size, unless its proxies are busy for 85% together (`controller/shape.rs`).

**Test.** `a_busy_cluster_that_had_one_proxy_has_one_again_once_their_number_is_automatic` failed before, with two proxies at about 40% together.

**Cost.** No format or message changes. If one proxy then proves too few, that costs one more recovery.

**What it does not cover.** Only the controller remembers the command. If it is replaced, or a failure causes a recovery before the load is known, which takes 10 s, two proxies stay until they are nearly idle.

**Second reader.** `auto` held on real processes, at a load average of about 58. In the simulator, with 4, 10, 20 and 40 clients for 80 s after the command, there was one recovery at most, and no fewer commits.
With 20 and 40, three proxies stayed, although one had served that load for ten seconds before. By reading, the three were busy for over 85% together, which counts what each does at rest. That errs towards too many.
