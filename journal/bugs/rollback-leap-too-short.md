# rollback-leap-too-short

**As it stands:** open. If versions are ahead of twice the clock, as after a restore, disks that are put back can leap too little, and an undone cursor is accepted.

**Found by** an independent test of the fixes for cursors and restores, on real processes.

**Cause.** The leap in `server/src/history.rs` is taken modulo 2^46. It has no test in the suite.
