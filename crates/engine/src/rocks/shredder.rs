//! Gives the space of deleted table files back to the disk a little at a time.
//!
//! A file system that discards what it frees can keep the device from all other work meanwhile, and
//! so stall the commits of a log that shares it. RocksDB's own pacing of deletions cannot cut a
//! file below 64 MB through its C interface. So we open each file that a compaction has used up.
//! Deleting it then frees nothing, and we shrink what is left, which has no name and so cannot be
//! missed.
#![allow(clippy::disallowed_methods, reason = "it paces the real disk")]

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::unix::{ffi::OsStrExt, fs::MetadataExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rust_rocksdb::event_listener::{CompactionJobInfo, EventListener};

const STEP_BYTES: u64 = 1 << 20;
/// It rests this many times as long as each step took, so a busy disk slows it down.
const REST_FACTOR: u32 = 3;
/// Files beyond this many are freed at once.
const FILES_WAITING_MAX: usize = 64;
/// A file that a reader still uses, or that has another link, is not waited for any longer.
const DELETION_PATIENCE: Duration = Duration::from_secs(2);
const DELETION_POLL: Duration = Duration::from_millis(10);

pub(super) struct Shredder {
    /// With the time until which to wait for each to be deleted.
    files: SyncSender<Option<(File, Instant)>>,
    is_closing: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Shredder {
    pub fn start() -> io::Result<Self> {
        let (files, waiting) = sync_channel(FILES_WAITING_MAX);
        let is_closing = Arc::new(AtomicBool::new(false));
        let must_stop = is_closing.clone();
        let thread = std::thread::Builder::new().name("engine-shred".into()).spawn(move || {
            while let Ok(Some((file, deadline))) = waiting.recv() {
                // Whatever goes wrong, closing the file frees the rest.
                _ = shred(&file, deadline, &must_stop);
            }
        })?;
        Ok(Self { files, is_closing, thread: Some(thread) })
    }
}

/// A closed store holds no file open.
impl Drop for Shredder {
    fn drop(&mut self) {
        self.is_closing.store(true, Relaxed);
        _ = self.files.send(None);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl EventListener for Shredder {
    fn on_compaction_completed(&self, job: &CompactionJobInfo) {
        let was_only_moved = |input: &&[u8]| job.output_files().any(|output| output == *input);
        for path in job.input_files().filter(|input| !was_only_moved(input)) {
            if let Ok(file) = File::options().write(true).open(OsStr::from_bytes(path)) {
                _ = self.files.try_send(Some((file, Instant::now() + DELETION_PATIENCE)));
            }
        }
    }
}

/// RocksDB deletes a file only when nothing can read it any more.
fn shred(file: &File, deadline: Instant, must_stop: &AtomicBool) -> io::Result<()> {
    while file.metadata()?.nlink() > 0 {
        if Instant::now() >= deadline || must_stop.load(Relaxed) {
            return Ok(());
        }
        std::thread::sleep(DELETION_POLL);
    }
    let steps = (0..file.metadata()?.len().div_ceil(STEP_BYTES)).rev();
    for step in steps.take_while(|_| !must_stop.load(Relaxed)) {
        let began = Instant::now();
        file.set_len(step * STEP_BYTES)?;
        std::thread::sleep(began.elapsed() * REST_FACTOR);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_without_a_name_is_shrunk() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("table");
        let file = File::create(&path).unwrap();
        file.set_len(3 * STEP_BYTES + 1).unwrap();
        shred(&file, Instant::now(), &false.into()).unwrap();
        assert_eq!(file.metadata().unwrap().len(), 3 * STEP_BYTES + 1);
        std::fs::remove_file(path).unwrap();
        shred(&file, Instant::now(), &false.into()).unwrap();
        assert_eq!(file.metadata().unwrap().len(), 0);
    }
}
