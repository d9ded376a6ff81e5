//! Telling a bad sector, which is damage to the store, from a disk that is failing as a whole.
//!
//! A worn disk answers a read with an error, and so does a file system that has checksums of its
//! own. But so does a disk that is unplugged for a moment, and rebuilding cures only the first. So a
//! read is repeated, and between the attempts the disk must write and read back a file of its own.
//!
//! That is a guess, and it can be wrong on every replica at once. It is good enough for quarantine, which
//! loses nothing, but not for giving anything up. So a quarantined store passes the disk's errors on.
#![allow(clippy::disallowed_methods, reason = "it waits for the real disk")]

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::Advice;

use crate::{EngineError, Result};

const PAUSES: [Duration; 3] =
    [Duration::from_millis(10), Duration::from_millis(40), Duration::from_millis(150)];
/// What Linux says of a bad sector, or of a checksum that a device or a file system has found
/// wrong. RocksDB passes on only these words.
const SYMPTOMS: [&str; 5] = [
    "Input/output error",
    "No data available",
    "Invalid or incomplete multibyte",
    "Bad message",
    "Structure needs cleaning",
];
const READ_BYTES: usize = 256 << 10;

/// Runs `read` on the files of `store`, and says [`EngineError::Corrupt`] if it meets a bad sector.
pub fn read<T>(store: &Path, mut read: impl FnMut() -> Result<T>) -> Result<T> {
    let mut pauses = PAUSES.into_iter();
    loop {
        let message = match read() {
            Err(EngineError::Io(message)) if is_symptom(&message) && disk_works(store) => message,
            outcome => return outcome,
        };
        match pauses.next() {
            Some(pause) => std::thread::sleep(pause),
            None => return Err(EngineError::Corrupt(format!("a sector is unreadable: {message}"))),
        }
    }
}

fn is_symptom(message: &str) -> bool {
    SYMPTOMS.iter().any(|symptom| message.contains(symptom))
}

/// The probe lies beside the store, which may be one that must not be written to.
fn disk_works(store: &Path) -> bool {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
    let (_turn, path) = (ONE_AT_A_TIME.lock(), store.with_file_name("probe"));
    let probe = File::create(&path).and_then(|mut file| {
        file.write_all(&[1; 4096])?;
        file.sync_all()?;
        _ = rustix::fs::fadvise(&file, 0, None, Advice::DontNeed);
        read_through(&path)
    });
    _ = fs::remove_file(path);
    // A disk that is full has answered too.
    probe
        .err()
        .is_none_or(|it| matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

fn read_through(path: &Path) -> io::Result<()> {
    let (file, mut buffer, mut offset) = (File::open(path)?, vec![0; READ_BYTES], 0);
    while let bytes @ 1.. = file.read_at(&mut buffer, offset)? {
        offset += bytes as u64;
    }
    Ok(())
}
