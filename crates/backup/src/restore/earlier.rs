//! What 7f152596 and earlier releases stored of an unfinished restore. Nothing locked its keys, so it
//! cannot be resumed. It still shows, until it is replaced or abandoned.

use bytes::Bytes;
use ledgerline_protocol::{KeyRange, Version, stored::Stored};
use serde::{Deserialize, Serialize};

use super::plan::{Goal, Sizes};
use crate::manifest::BackupId;

#[derive(Clone, Serialize, Deserialize)]
pub struct CheckpointLayout {
    id: u64,
    backup: u64,
    begin: Bytes,
    end: Bytes,
    version: u64,
    snapshot: u64,
    transaction_bytes: u64,
    log_stage_bytes: u64,
    plan_checksum: u64,
    stage: u64,
}

impl CheckpointLayout {
    pub(super) fn goal(self) -> Goal {
        let Self { backup, begin, end, version, snapshot, .. } = self;
        let (backup, range, version) =
            (BackupId(backup), KeyRange { begin, end }, Version(version));
        Goal { backup, range, into_prefix: None, version, snapshot, sizes: Sizes::default() }
    }
}

impl Stored for CheckpointLayout {
    const NAME: &'static str = "restore-checkpoint";
    const VERSION: u8 = 1;
    type Layout = Self;

    fn to_layout(&self) -> Self {
        self.clone()
    }

    fn from_layout(layout: Self) -> Option<Self> {
        Some(layout)
    }
}
