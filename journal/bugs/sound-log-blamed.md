# sound-log-blamed

**As it stands:** fixed. A sequencer that lost packets could have a sound log replaced first. That cost recoveries, and no data.

**How it showed.** With `STORY_SEED=53`, `a_lossy_machine_loses_its_roles_once_and_status_names_it` had three recoveries in 2 s: a sound log "is stuck", the sequencer "loses packets", and "the roles can be placed better".

**Cause.** When appends to two logs are late, the sequencer complains of one. The fix of [wrong-machine-blamed](wrong-machine-blamed.md) weighed the losses of both ends for a broken link, but not for a complaint.
And where the controller did blame the accuser, for a late heartbeat, the recovery's reason still named the accused.

**Fix.** The accuser is at fault if it has lately lost packets on two links or more, and on more than the accused, unless only the accused is late with its heartbeat. The same losses hold up its probes and heartbeats,
so the complaint carries the count, fresh from the kernel. The machine stays on probation for up to 10 s while it has three such links, until the verdict on its losses is in. The reason names the machine that was blamed.

**Test.** `a_lossy_sequencer_blames_no_sound_log` failed before, and so did seed 53 of the story above.

**Cost.** One field in complaints, from cluster version 10. Before that, no losses are reported, and nothing changes. If two logs lose packets only on their links to the sequencer, the sequencer moves, which cures that too.

**What it does not cover.** On one build, one seed of the hundred (49) blamed the sound end of a broken link, 1.2 s before the verdict on the lossy end. That is the rule of [wrong-machine-blamed](wrong-machine-blamed.md), which has
nothing to go by while the losses of both ends look alike.

**Second reader.** We read the rule, and ran `loss` once on real processes: with 3% lost, the sequencer's machine left by one recovery, and status named it. We did not try heavier losses there.
