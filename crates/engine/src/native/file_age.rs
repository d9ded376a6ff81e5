//! Begins a [purge](super::purge) when a store's files have grown old.
//!
//! A file's time of birth outlasts restarts, and the rename by which its blocks are used again. Where the file system
//! keeps none, age counts from the opening of the store, or from the last purge.
#![allow(clippy::disallowed_methods, reason = "it reads the ages of real files")]

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use super::journal;
use super::store::Store;
use crate::values;

const CHECK_EVERY: Duration = Duration::from_secs(60);

pub fn purge_when_old(store: &Store, path: &Path, age_max: Duration, must_stop: &AtomicBool) {
    let (mut purged, mut checked) = (Instant::now(), Instant::now());
    let interval = CHECK_EVERY.min(age_max);
    while !must_stop.load(Relaxed) {
        thread::park_timeout(interval.saturating_sub(checked.elapsed()));
        if checked.elapsed() >= interval {
            checked = Instant::now();
            if age_of_oldest(path).unwrap_or(purged.elapsed()) >= age_max {
                // The next write reports a failure.
                (_, purged) = (store.begin_purge(), checked);
            }
        }
    }
}

fn age_of_oldest(path: &Path) -> Option<Duration> {
    let has_values = |file: &fs::DirEntry| {
        let name = file.file_name();
        [values::EXTENSION, journal::SUFFIX].iter().any(|it| name.to_string_lossy().ends_with(it))
    };
    let files = fs::read_dir(path).ok()?.flatten().filter(has_values);
    files.filter_map(|file| file.metadata().ok()?.created().ok()?.elapsed().ok()).max()
}
