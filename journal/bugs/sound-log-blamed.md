# sound-log-blamed

**As it stands:** open. A sequencer that loses packets can have a sound log replaced first. That costs recoveries, and no data.

**How it showed.** With `STORY_SEED=53`, `a_lossy_machine_loses_its_roles_once_and_status_names_it` had three recoveries in 2 s: a sound log "is stuck", the sequencer "loses packets", and "the roles can be placed better".
The test is `a_lossy_sequencer_blames_no_sound_log`, which is expected to fail.

**Cause,** by reading. When appends to two logs are late, the sequencer complains of one. The fix of [wrong-machine-blamed](wrong-machine-blamed.md) weighs the losses of both ends for a broken link, but not for such a complaint.

**What a fix needs.** The controller should doubt a complaint from a node that has lately lost packets on several links. It has not been tried.
