//! Working on the files of an export side by side, each on a thread that may block.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use ledgerline_layers::Row;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{
    contents::{Part, Totals},
    formats::next_page,
};
use crate::terminal::Progress;

const THREADS: usize = 16;
pub const PAGE_BYTES: usize = 1 << 20;

pub struct Job<'a> {
    pub tokio: Handle,
    verb: &'a str,
    parts: usize,
    /// With the number of parts that are done.
    progress: Mutex<(Progress, Totals, usize)>,
    has_failed: AtomicBool,
}

impl Job<'_> {
    /// Fails if another part has, so that the command ends soon.
    pub fn count(&self, more: Totals) -> Result<()> {
        let (line, totals, done) = &mut *self.progress.lock();
        *totals = totals.plus(more);
        let (Self { verb, parts, .. }, rows, bytes) = (self, totals.rows, ByteSize(totals.bytes));
        line.show(format!("{verb} {rows} rows, {bytes}: {done} of {parts} parts"));
        ensure!(!self.has_failed.load(Relaxed), "another part has failed");
        Ok(())
    }

    /// Shows `visit` the rows in the file of `part`, a page at a time, and counts them.
    pub fn read(&self, part: &Part, mut visit: impl FnMut(&[Row]) -> Result<()>) -> Result<()> {
        let mut rows = part.rows()?;
        while let page = next_page(&mut rows, PAGE_BYTES)?
            && !page.is_empty()
        {
            visit(&page)?;
            self.count(Totals::of(&page))?;
        }
        Ok(())
    }
}

/// Returns all that `work` has counted, or the first error. The parts under way are scattered over all keys.
pub fn for_each(
    parts: &[Part],
    verb: &str,
    work: impl Fn(&Job, &Part) -> Result<()> + Sync,
) -> Result<Totals> {
    let (progress, has_failed, failure) = (Mutex::default(), false.into(), Mutex::new(None));
    let job = Job { tokio: Handle::current(), verb, parts: parts.len(), progress, has_failed };
    let mut order = Vec::from_iter(0..parts.len());
    order.sort_by_key(|index| index.reverse_bits());
    let waiting = Mutex::new(order.into_iter());
    let next = || {
        waiting.lock().next().map(|index| &parts[index]).filter(|_| !job.has_failed.load(Relaxed))
    };
    let worker = || {
        let _inside = job.tokio.enter();
        while let Some(part) = next() {
            if let Err(error) = work(&job, part).with_context(|| part.path.display().to_string()) {
                failure.lock().get_or_insert(error);
                job.has_failed.store(true, Relaxed);
            }
            job.progress.lock().2 += 1;
        }
    };
    tokio::task::block_in_place(|| {
        thread::scope(|scope| (0..THREADS.min(parts.len())).for_each(|_| _ = scope.spawn(worker)))
    });
    failure.into_inner().map_or(Ok(job.progress.into_inner().1), Err)
}
