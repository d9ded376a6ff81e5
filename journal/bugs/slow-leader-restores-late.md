# slow-leader-restores-late

**As it stands:** fixed. With all clocks right, a restore by time had a commit from 0.2 s later, if the leader's requests were slow and the sequencer had hung once.

**Found by** an independent test that delayed the leader's links.

**Cause.** A slow commit is assumed to have got its version just after it was sent, and counts if the next one agrees. Over a slow link, both are wrong by as much.

**Fix.** Such a guess counts only if its read version took at most 200 ms.

**Test.** `a_time_has_no_later_commit_although_the_leaders_requests_are_slow`.

**Cost.** Times at which the leader was that slow are refused, unless the readings before and after agree. If it is always that slow, `expire --keep` cannot count the time either, and keeps more.
