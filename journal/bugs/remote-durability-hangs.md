# remote-durability-hangs

**As it stands:** open. Commits that wait for both sites do so from a failover until a standby is seeded.

**Found by** reading.

**Why it stays.** With one site left, success would be false, and the commit has taken effect, so failure would be too. Only an operator knows whether the other site will return. `standby detach` says that it will not, and ends the wait.

**Test.** `a_remote_commit_ends_after_a_failover` is expected to fail.
