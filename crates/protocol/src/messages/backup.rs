//! The tasks that the node which leads backups and restores gives to other nodes.

use serde::{Deserialize, Serialize};

use crate::{Key, KeyRange, Version};

/// To any node. It works on the task until that is done, fails, or the stream is closed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunTask {
    pub place: Place,
    /// The id that the backup in that place must have.
    pub backup: u64,
    pub task: Task,
}

/// How to reach a backup. Any client can read this, so it holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub url: String,
    /// The path of the key on every node, if the backup is encrypted.
    pub key_file: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Copies the commits above `after` to log files, without end. A file ends at the latest with the
    /// first batch of each new multiple of `round_versions`.
    CopyLog { writer: WriterId, range: KeyRange, after: Version, round_versions: u64 },
    /// Copies rows to range files, in key order. If it `yields`, it reads at batch priority.
    CopyRows { writer: WriterId, range: KeyRange, bytes_per_second: u64, yields: bool },
    /// Verifies or loads one part of a restore, whose state is in the system keys.
    Restore { id: u64, part: u64 },
}

/// Keeps the names of one task's files apart from all others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriterId {
    pub epoch: u64,
    pub task: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TaskReport {
    /// Sent at intervals. `is_starved` if the logs have yielded nothing since the last one.
    Alive {
        is_starved: bool,
    },
    /// The next commits are stored. `sample` has keys from equal steps through the file.
    Logged {
        through: Version,
        file: Option<Object>,
        sample: Vec<Key>,
    },
    /// The logs no longer have the next commits.
    Trimmed,
    /// The next rows, up to `end`, are stored.
    Copied {
        end: Key,
        file: Object,
    },
    /// A stage of a restore's part is complete.
    Advanced,
    /// There is no more to do for that part.
    Done,
    Failed(String),
}

/// An object of a backup that is written once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub name: String,
    /// The highest version that the object holds data for. Its name has this too, for expiry.
    pub version: Version,
    /// Its size and checksum in the store.
    pub bytes: u64,
    pub checksum: u64,
    /// Its size before compression and encryption.
    pub content_bytes: u64,
}

/// To any node, for its time of day since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadClock;
