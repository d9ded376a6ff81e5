//! Begins a [purge](super::purge) when a store's files have grown old.
//!
//! A file's time of birth outlasts restarts, and the rename by which its blocks are used again. Where the file system
//! keeps none, a purge is also due that long after the store's opening or last purge. A restart ends the writes to
//! every file, so the time of the last write covers a node that restarts more often.
#![allow(clippy::disallowed_methods, reason = "it reads the ages of real files")]

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, thread};

use super::journal;
use super::store::Store;
use crate::values;

const CHECK_EVERY: Duration = Duration::from_secs(60);

pub fn purge_when_old(store: &Store, path: &Path, age_max: Duration, must_stop: &AtomicBool) {
    let (mut purged, mut due) = (Instant::now(), Instant::now());
    while !must_stop.load(Relaxed) {
        let now = Instant::now();
        if now >= due {
            due = now + CHECK_EVERY.min(age_max);
            if age_of_oldest(path, now - purged).unwrap_or(now - purged) >= age_max {
                // The next write reports a failure.
                (_, purged) = (store.begin_purge(), now);
            }
        }
        thread::park_timeout(due - now);
    }
}

fn age_of_oldest(path: &Path, age_without_birth: Duration) -> Option<Duration> {
    let has_values = |file: &fs::DirEntry| {
        let name = file.file_name();
        [values::EXTENSION, journal::SUFFIX].iter().any(|it| name.to_string_lossy().ends_with(it))
    };
    let files = fs::read_dir(path).ok()?.flatten().filter(has_values);
    let since = |time: SystemTime| time.elapsed().unwrap_or_default();
    let age = |file: fs::Metadata| {
        let since_birth = file.created().map_or(age_without_birth, since);
        since_birth.max(file.modified().map_or(Duration::ZERO, since))
    };
    files.filter_map(|file| file.metadata().ok()).map(age).max()
}
