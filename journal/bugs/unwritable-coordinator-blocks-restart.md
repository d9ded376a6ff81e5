# unwritable-coordinator-blocks-restart

**As it stands:** fixed. After a power cut, one coordinator that could not write its disk kept the cluster down.

**Found by** an independent test of power cuts.

**Cause.** It caught up in memory, could not save that, and from then on answered nothing. The others need an answer from every member.

**Fix.** If the save fails, it answers `Inspect` as it would after a restart: with the saved register, and as not caught up. That register has every vote that it has ever shown. Status names the coordinators that answer and do not vote.

**Test.** `commits_resume_after_a_power_cut_although_a_coordinator_cannot_write`.
