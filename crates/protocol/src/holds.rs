//! Holds: named requests that the logs keep every commit above some version.
//!
//! Each is a [`Hold`] under `\xff/holds/` and its name. Its owner moves it forward as it reads, and
//! the distributor keeps the logs from being trimmed past the oldest. A hold must never fill the
//! logs' disks, so past a limit the distributor *breaks* it: it counts no more, and its owner is
//! told why when it next moves it.
//!
//! No answer depends on a hold. A reader whose commits are gone gets an error, held or not.

use serde::{Deserialize, Serialize};

use crate::{Key, KeyRange, Version, stored::Stored};

pub const HOLDS: KeyRange = KeyRange::of_static(b"\xff/holds/", b"\xff/holds0");
/// The name of the backup's hold. Those of change feeds begin with [`FEED_PREFIX`].
pub const BACKUP: &str = "backup";
pub const STANDBY: &str = "standby";
pub const FEED_PREFIX: &str = "feed/";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hold {
    /// The commits above this are to be kept.
    pub version: Version,
    /// Why the hold was broken, in plain words, if it was.
    pub broken: Option<String>,
}

pub fn key(name: &str) -> Key {
    [&HOLDS.begin[..], name.as_bytes()].concat().into()
}

#[derive(Serialize, Deserialize)]
pub struct HoldLayout {
    version: u64,
    broken: Option<String>,
}

impl Stored for Hold {
    const NAME: &'static str = "hold";
    const VERSION: u8 = 1;
    type Layout = HoldLayout;

    fn to_layout(&self) -> HoldLayout {
        HoldLayout { version: self.version.0, broken: self.broken.clone() }
    }

    fn from_layout(HoldLayout { version, broken }: HoldLayout) -> Option<Self> {
        Some(Self { version: Version(version), broken })
    }
}
