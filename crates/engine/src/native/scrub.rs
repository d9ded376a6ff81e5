//! Reading a store back unasked, so that damage is met while the other replicas are still whole.
#![allow(clippy::disallowed_methods, reason = "it paces reads of the real disk")]

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::index::Scan;
use super::records::retry;
use super::store::Store;
use crate::{Direction, EngineError, KEY_END, Limit, Result, Rows};

/// The pause before each pass over the store.
pub const REST: Duration = Duration::from_mins(30);
const STEP: Limit = Limit { rows: usize::MAX, bytes: 1 << 20 };
/// Each piece of work is followed by a pause of so many times its length.
const PAUSE_FACTOR: u32 = 30;

/// A check that took long since it made a repair, or waited for a processor, must not blind those after it.
fn start_check_pause(took: Duration, journal_bytes: u64) -> Duration {
    const SHORT: Duration = Duration::from_millis(250);
    const BYTES_PER_MILLISECOND: u64 = 16 << 10;
    (PAUSE_FACTOR * took).min(SHORT + Duration::from_millis(journal_bytes / BYTES_PER_MILLISECOND))
}

#[derive(Default)]
pub struct Scrubber {
    /// The journal can have hundreds of megabytes, which is too much to read again for each scan.
    next_start_check: Mutex<Option<Instant>>,
}

impl Scrubber {
    /// Gives rows only if they could be read after a restart.
    pub fn scan_stored(&self, store: &Store, scan: &Scan) -> Result<Rows> {
        let (mut next, began) = (self.next_start_check.lock(), Instant::now());
        if *next <= Some(began) {
            store.ensure_startable()?;
            let journal_bytes = store.writer.lock().journal.bytes();
            *next = Some(Instant::now() + start_check_pause(began.elapsed(), journal_bytes));
        }
        drop(next);
        retry(|| store.index.scan_stored(scan))
    }

    /// Damage stops the store, and its next write reports that.
    pub fn run(&self, store: &Store, rest: Duration, must_stop: &AtomicBool) {
        // A store that is often restarted must not read the same part each time.
        let place = store.writer.lock().journal.last as usize;
        let partitions = store.index.partitions.read();
        let (mut start, mut due) =
            (partitions[place % partitions.len()].range.start.clone(), Instant::now() + rest);
        drop(partitions);
        while !must_stop.load(Relaxed) {
            let began = Instant::now();
            if began < due {
                thread::park_timeout(due - began);
                continue;
            }
            let scan = Scan(start.clone()..KEY_END.into(), Direction::Forward, STEP);
            let mut pause = rest;
            match self.scan_stored(store, &scan) {
                Ok(rows) => match rows.last_key().filter(|_| rows.is_limited()) {
                    Some(last) => {
                        (start, pause) = ([last, &[0]].concat(), PAUSE_FACTOR * began.elapsed())
                    }
                    None => start.clear(),
                },
                Err(error @ EngineError::Corrupt(_)) => return store.stop(&error),
                // The disk's own errors may pass.
                Err(_) => {}
            }
            due = Instant::now() + pause;
        }
    }
}
