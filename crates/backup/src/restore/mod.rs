//! Loading a backup into a cluster of any size.
//!
//! A [command] only records a restore in the cluster, and watches it. All of its [state] is in system
//! keys, so any process can be its [driver], which takes it through these phases:
//!
//! 1. The keys are cut into *parts*, one for each worker. Each part has its own [plan] of files.
//! 2. Workers verify every file ([`part`]). A damaged backup writes nothing.
//! 3. The cluster's versions are raised above the backup's, so that versionstamps keep their order.
//!    The range gets a [lock], and is cleared.
//! 4. Workers load the range files, and then the log, stage by stage, in many [lanes] side by side.
//!    Where they can, they [ingest] the range files.
//! 5. The lock is lifted.
//!
//! Every transaction checks the state that it builds on. So drivers and workers may die, freeze or run
//! twice, which costs only time.
//!
//! An [import] takes steps 3 and 5 by the same code ([target]). [`exclusions`] says what may run beside either.

mod command;
mod driver;
mod earlier;
mod exclusions;
mod forecast;
mod import;
mod ingest;
mod lanes;
mod late_rights;
mod lock;
mod marks;
mod memory;
mod mirrored;
mod part;
mod plan;
mod state;
mod target;

pub use self::{
    command::{
        Leftovers, Precedent, Progress, Request, Restored, abandon, abandon_with, has_no_rows,
        mark_reported, precedent, restore,
    },
    driver::drive,
    earlier::CheckpointLayout,
    exclusions::oldest_needed,
    forecast::forecast,
    import::{Import, ImportWriter},
    ingest::{expect_follower, note_follower},
    lock::lift_unused_locks,
    marks::can_leave_mark,
    memory::PART_MEMORY_BYTES_MAX,
    mirrored::MirroredNotices,
    part::{run_part, run_part_within},
    plan::{Goal, Moment, Parts, Plan, Sizes, cut_into_parts},
    state::{Failure, Part, Phase, Restore, Status, Trouble, note_trouble, statuses, watch},
};
