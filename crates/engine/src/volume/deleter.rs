//! Gives the space of deleted files back to the disk a little at a time.
//!
//! A file system that discards what it frees can keep the device from all other work meanwhile, and
//! so stall the commits of a log that shares it. So a file is kept open while it is deleted, which
//! frees nothing, and is then shrunk in steps. It has no name by then, and so cannot be missed.
#![allow(clippy::disallowed_methods, reason = "it paces the real disk")]

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::files::{File, descriptors::open_files_limit};
use crate::values::{Removed, ValueFile};

const STEP_BYTES: u64 = 1 << 20;
/// The deleter rests this many times as long as each step took, so a busy disk slows it down.
const REST_FACTOR: u32 = 3;
/// Files beyond this many are freed at once.
const FILES_WAITING_MAX: usize = 256;
/// So are those beyond this fraction of the limit on open files.
const OPEN_FILES_DIVISOR: usize = 16;
/// A file that a reader still uses, or that has another link, is not waited for any longer.
const DELETION_TIMEOUT: Duration = Duration::from_secs(2);
const DELETION_POLL: Duration = Duration::from_millis(10);

pub struct Deleter {
    jobs: SyncSender<Option<Job>>,
    is_closing: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

struct Job {
    file: Arc<dyn File>,
    readers: Weak<ValueFile>,
    deadline: Instant,
}

impl Deleter {
    pub fn start() -> io::Result<Self> {
        let waiting_max = FILES_WAITING_MAX.min(open_files_limit() / OPEN_FILES_DIVISOR);
        let (jobs, waiting) = sync_channel::<Option<Job>>(waiting_max);
        let is_closing = Arc::new(AtomicBool::new(false));
        let must_stop = is_closing.clone();
        let thread = std::thread::Builder::new().name("engine-delete".into()).spawn(move || {
            while let Ok(Some(job)) = waiting.recv() {
                // Whatever goes wrong, closing the file frees the rest.
                _ = job.shrink(&must_stop);
            }
        })?;
        Ok(Self { jobs, is_closing, thread: Some(thread) })
    }

    pub fn free(&self, Removed { writable, readers }: Removed) {
        _ = self.jobs.try_send(Some(Job::new(writable, readers)));
    }
}

impl Drop for Deleter {
    fn drop(&mut self) {
        self.is_closing.store(true, Relaxed);
        _ = self.jobs.send(None);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Job {
    fn new(file: Arc<dyn File>, readers: Weak<ValueFile>) -> Self {
        Self { file, readers, deadline: Instant::now() + DELETION_TIMEOUT }
    }

    fn shrink(&self, must_stop: &AtomicBool) -> io::Result<()> {
        while self.file.links()? > 0 || self.readers.strong_count() > 0 {
            if Instant::now() >= self.deadline || must_stop.load(Relaxed) {
                return Ok(());
            }
            std::thread::sleep(DELETION_POLL);
        }
        let steps = (0..self.file.len()?.div_ceil(STEP_BYTES)).rev();
        for step in steps.take_while(|_| !must_stop.load(Relaxed)) {
            let began = Instant::now();
            self.file.set_len(step * STEP_BYTES)?;
            std::thread::sleep(began.elapsed() * REST_FACTOR);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_without_a_name_is_shrunk() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("table");
        let file = Arc::new(std::fs::File::create(&path).unwrap());
        file.set_len(3 * STEP_BYTES + 1).unwrap();
        let job = Job { file, readers: Weak::new(), deadline: Instant::now() };
        job.shrink(&false.into()).unwrap();
        assert_eq!(job.file.len().unwrap(), 3 * STEP_BYTES + 1);
        std::fs::remove_file(path).unwrap();
        job.shrink(&false.into()).unwrap();
        assert_eq!(job.file.len().unwrap(), 0);
    }
}
