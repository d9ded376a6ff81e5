//! Operating a cluster. Nothing here needs transactions to work, and nothing waits for long.

mod census;
mod clearance;
mod histories;
mod liveness;
mod refounding;
mod requests;
mod salvage;
mod standby;
mod write_off;

pub use self::{
    census::{Census, Left},
    clearance::{Cleared, Declaration},
    histories::{Histories, History},
    liveness::{Liveness, Plan, Verdicts, dial_all},
    refounding::Refounding,
    requests::{
        AdminError, configure, confirm_start, found, machines_of_seeds, metrics, newest_view,
        send_change, settled_status, status,
    },
    salvage::{Load, Loaded, SetAsideLog, SetAsideStore},
    standby::{Attachment, Detached, SiteAdmin, StandbyStatus},
    write_off::{WriteOff, shard_at},
};
