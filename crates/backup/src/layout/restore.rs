//! The stored forms of a restore's state.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_protocol::{KeyRange, Version, stored::Stored};
use serde::{Deserialize, Serialize};

use crate::{
    Damage, Place,
    manifest::BackupId,
    restore::{Failure, Goal, Moment, Part, Phase, Restore, Sizes, Trouble},
};

const PHASES: [Phase; 4] = [Phase::Planning, Phase::Verifying, Phase::Writing, Phase::Finished];

#[derive(Serialize, Deserialize)]
pub struct RestoreLayout {
    id: u64,
    url: String,
    key_file: Option<String>,
    backup: u64,
    begin: Bytes,
    end: Bytes,
    into_prefix: Option<Bytes>,
    version: u64,
    snapshot: u64,
    transaction_bytes: u64,
    log_stage_bytes: u64,
    moment: MomentLayout,
    may_overwrite: bool,
    /// Zero for no limit.
    workers: u32,
    /// Its place in [`PHASES`].
    phase: u8,
    phase_began: u64,
    bytes: u64,
    /// Why, and whether a command is needed.
    trouble: Option<(String, bool)>,
    failure: Option<FailureLayout>,
}

/// With neither field, it stands for the newest version.
#[derive(Default, Serialize, Deserialize)]
struct MomentLayout {
    version: Option<u64>,
    /// Seconds and nanoseconds.
    time: Option<(u64, u32)>,
}

/// With neither field, it stands for keys that were not empty.
#[derive(Default, Serialize, Deserialize)]
struct FailureLayout {
    /// Each object's name and fault.
    damage: Vec<(String, String)>,
    other: Option<String>,
}

impl Stored for Restore {
    const NAME: &'static str = "restore";
    const VERSION: u8 = 1;
    type Layout = RestoreLayout;

    fn to_layout(&self) -> RestoreLayout {
        let Self {
            id,
            place,
            goal,
            moment,
            may_overwrite,
            workers,
            phase,
            phase_began,
            bytes,
            trouble,
            failure,
        } = self.clone();
        RestoreLayout {
            id,
            url: place.url,
            key_file: place.key_file,
            backup: goal.backup.0,
            begin: goal.range.begin,
            end: goal.range.end,
            into_prefix: goal.into_prefix,
            version: goal.version.0,
            snapshot: goal.snapshot,
            transaction_bytes: goal.sizes.transaction_bytes as u64,
            log_stage_bytes: goal.sizes.log_stage_bytes,
            moment: match moment {
                Moment::Newest => MomentLayout::default(),
                Moment::Version(version) => MomentLayout { version: Some(version.0), time: None },
                Moment::Time(time) => MomentLayout {
                    version: None,
                    time: Some((time.as_secs(), time.subsec_nanos())),
                },
            },
            may_overwrite,
            workers: workers.map_or(0, u32::from),
            phase: PHASES.iter().position(|it| *it == phase).expect("all are listed") as u8,
            phase_began: phase_began.0,
            bytes,
            trouble: trouble.map(|it| (it.why, it.needs_command)),
            failure: failure.map(|failure| match failure {
                Failure::Damaged(all) => FailureLayout {
                    damage: all.into_iter().map(|it| (it.name, it.fault)).collect(),
                    other: None,
                },
                Failure::NotEmpty => FailureLayout::default(),
                Failure::Other(why) => FailureLayout { damage: Vec::new(), other: Some(why) },
            }),
        }
    }

    fn from_layout(layout: RestoreLayout) -> Option<Self> {
        let RestoreLayout {
            id,
            url,
            key_file,
            begin,
            end,
            into_prefix,
            snapshot,
            log_stage_bytes,
            ..
        } = layout;
        let sizes = Sizes { transaction_bytes: layout.transaction_bytes as usize, log_stage_bytes };
        let (backup, version) = (BackupId(layout.backup), Version(layout.version));
        Some(Self {
            id,
            place: Place { url, key_file },
            goal: Goal {
                backup,
                range: KeyRange { begin, end },
                into_prefix,
                version,
                snapshot,
                sizes,
            },
            moment: match (layout.moment.version, layout.moment.time) {
                (Some(version), _) => Moment::Version(Version(version)),
                (None, Some((seconds, nanos))) => Moment::Time(
                    Duration::from_secs(seconds).checked_add(Duration::from_nanos(nanos.into()))?,
                ),
                (None, None) => Moment::Newest,
            },
            may_overwrite: layout.may_overwrite,
            workers: layout.workers.try_into().ok(),
            phase: *PHASES.get(usize::from(layout.phase))?,
            phase_began: Version(layout.phase_began),
            bytes: layout.bytes,
            trouble: layout.trouble.map(|(why, needs_command)| Trouble { why, needs_command }),
            failure: layout.failure.map(|FailureLayout { damage, other }| match other {
                Some(why) => Failure::Other(why),
                None if damage.is_empty() => Failure::NotEmpty,
                None => Failure::Damaged(
                    damage.into_iter().map(|(name, fault)| Damage { name, fault }).collect(),
                ),
            }),
        })
    }
}

#[derive(Serialize, Deserialize)]
pub struct PartLayout {
    begin: Bytes,
    end: Bytes,
    is_writing: bool,
    stage: u64,
    done_bytes: u64,
    bytes: u64,
    plan_checksum: u64,
}

/// A part only counts stages and lanes, so its format version also covers how a plan is cut into them.
impl Stored for Part {
    const NAME: &'static str = "restore-part";
    const VERSION: u8 = 1;
    type Layout = PartLayout;

    fn to_layout(&self) -> PartLayout {
        let Self {
            range: KeyRange { begin, end },
            is_writing,
            stage,
            done_bytes,
            bytes,
            plan_checksum,
        } = self.clone();
        PartLayout { begin, end, is_writing, stage, done_bytes, bytes, plan_checksum }
    }

    fn from_layout(layout: PartLayout) -> Option<Self> {
        let PartLayout { begin, end, is_writing, stage, done_bytes, bytes, plan_checksum } = layout;
        Some(Self {
            range: KeyRange { begin, end },
            is_writing,
            stage,
            done_bytes,
            bytes,
            plan_checksum,
        })
    }
}
