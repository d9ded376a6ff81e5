use std::{fs, path::Path, time::Duration};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::files;

/// The faults that a node started with `--drills` is to inject. It looks for them in its data
/// folder.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Drill {
    /// Storage applies everything this late, and goes on answering.
    pub storage_lag: Duration,
    /// Added to each write of the log and the coordinator.
    pub disk_delay: Duration,
}

const FILE: &str = "drill.json";

impl Drill {
    pub fn read(data_dir: &Path) -> Self {
        let text = fs::read(data_dir.join(FILE)).unwrap_or_default();
        serde_json::from_slice(&text).unwrap_or_default()
    }

    pub fn write(&self, data_dir: &Path) -> Result<()> {
        files::write(&data_dir.join(FILE), serde_json::to_string(self)?)
    }
}
