//! Writing one buffer of a file on another thread, while the next is filled.
//!
//! Copying into the kernel's cache takes as long as merging the runs that are written. The writes keep their order,
//! and only one is under way at a time.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

use super::Buffer;
use crate::files::File;

/// Its thread ends with it.
pub(super) struct WriteBehind {
    writes: Sender<(Buffer, u64)>,
    outcomes: Receiver<io::Result<Buffer>>,
    is_writing: bool,
}

impl WriteBehind {
    /// `None` if the file is not on a real disk, or no thread can be had.
    pub fn start(file: Arc<dyn File>) -> Option<Self> {
        file.descriptor()?;
        let ((writes, queue), (sender, outcomes)) = (channel::<(Buffer, u64)>(), channel());
        let work = move || {
            for (buffer, offset) in queue {
                let outcome = file.write_all_at(&buffer, offset);
                file.start_writeback(offset, buffer.len());
                _ = sender.send(outcome.map(|()| buffer));
            }
        };
        thread::Builder::new().name("engine-behind".into()).spawn(work).ok()?;
        Some(Self { writes, outcomes, is_writing: false })
    }

    pub fn write(&mut self, buffer: Buffer, offset: u64) {
        assert!(!std::mem::replace(&mut self.is_writing, true), "an outcome would be missed");
        self.writes.send((buffer, offset)).expect("the writing thread has panicked");
    }

    /// Waits for the write that is under way, if any, and returns its buffer.
    pub fn wait(&mut self) -> io::Result<Option<Buffer>> {
        let outcome = || self.outcomes.recv().expect("the writing thread has panicked");
        std::mem::take(&mut self.is_writing).then(outcome).transpose()
    }
}

/// A late write could land in a file that has been cut or reused.
impl Drop for WriteBehind {
    fn drop(&mut self) {
        _ = self.wait();
    }
}
