//! FoundationDB's options for tracing: each wait of a logged transaction becomes a line of JSON.

use std::{
    ffi::OsStr,
    fs::{self, OpenOptions},
    io::{self, Write},
    os::unix::{ffi::OsStrExt, fs::OpenOptionsExt},
    path::{Path, PathBuf},
    sync::{Once, OnceLock},
};

use ledgerline_client::{Transaction, Wait};
use ledgerline_runtime::Runtime;
use serde_json::json;

/// A file that reaches this size replaces the one before, so a process keeps at most two.
const ROLL_BYTES: u64 = 10 << 20;

static FOLDER: OnceLock<PathBuf> = OnceLock::new();

/// An empty `folder` is the current one. Only the first call counts.
pub fn enable(folder: &[u8]) {
    FOLDER.get_or_init(|| OsStr::from_bytes(folder).into());
}

pub fn log_waits(runtime: &Runtime, transaction: &Transaction, identifier: &str) {
    let Some(folder) = FOLDER.get() else { return };
    let (runtime, identifier) = (runtime.clone(), identifier.to_owned());
    transaction.observe_waits(move |Wait { step, attempt, took }| {
        let event = json!({
            "Type": "TransactionWait",
            "Time": runtime.unix_time().as_secs_f64(),
            "TransactionID": identifier,
            "Attempt": attempt,
            "Step": step,
            "Latency": took.as_secs_f64(),
        });
        if let Err(error) = append(folder, &format!("{event}\n")) {
            static COMPLAINT: Once = Once::new();
            let folder = folder.display();
            COMPLAINT.call_once(|| {
                _ = writeln!(io::stderr(), "ledgerline: cannot trace to {folder}: {error}")
            });
        }
    });
}

/// Opens the file each time, so that there is no lock or descriptor for `fork` to copy.
fn append(folder: &Path, line: &str) -> io::Result<()> {
    let path = folder.join(format!("trace.{}.json", std::process::id()));
    let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(&path)?;
    file.write_all(line.as_bytes())?;
    if file.metadata()?.len() >= ROLL_BYTES {
        fs::rename(&path, path.with_extension("old.json"))?;
    }
    Ok(())
}
