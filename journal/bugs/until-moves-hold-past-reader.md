# until-moves-hold-past-reader

**As it stands:** open. A job that reads `changes --hold --until` and dies can lose what it had buffered.

**Found by** an independent test of the clients' fixes. It has no test in the suite yet.

**Cause.** At its end, the command moves the hold past all that has left the pipe.
