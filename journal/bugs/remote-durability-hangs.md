# remote-durability-hangs

**As it stands:** open. Commits that wait for both sites do so from a failover until a standby is seeded.

**Found by** reading.

**Why it stays.** With one site left, success would be false, and the commit has taken effect, so failure would be too. Only an operator knows whether the other site will return. `standby detach` says that it will not, and ends the wait. Since a failover, `status` names both ways out. To refuse new commits meanwhile would fail the programs that wait, as the guide tells them to, for the old site to rejoin.

**Test.** `a_remote_commit_ends_after_a_failover` is expected to fail.
