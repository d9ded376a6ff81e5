//! The segments of one node, which all its generations share: a recovery creates no file.

use std::{collections::BTreeMap, io, rc::Rc, sync::Arc};

use ledgerline_protocol::{BatchNumber, GenerationId};
use ledgerline_runtime::{BLOCK_BYTES, Disk, Runtime};

use super::segment::{Frame, Location, Segment, SegmentName};

/// Overwriting a file syncs faster than growing one, so a few spent segments are kept for reuse.
const SPARES_MAX: usize = 2;
/// For the same reason, a small write that grows a new file brings this share of a segment in zeros.
const ZEROS_AHEAD_DIVISOR: u64 = 128;
/// A write is small if that many like it fit in those zeros.
const ZEROED_WRITES_MIN: usize = 8;
const TRIAL_BYTES: usize = 64 << 10;

pub struct Store {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    segment_bytes: u64,
    /// No longer written to, oldest first.
    closed: Vec<Used>,
    /// The segment being written, and how far.
    active: Option<(Used, u64)>,
    /// How far the active segment's file has been written, in this use or an earlier one.
    filled: u64,
    spares: Vec<Rc<Segment>>,
    last_sequence: u64,
}

struct Used {
    segment: Rc<Segment>,
    extents: BTreeMap<GenerationId, Extent>,
}

/// What one segment durably holds of one generation.
#[derive(Clone, Copy, Default)]
struct Extent {
    last: BatchNumber,
    watermark: BatchNumber,
}

/// Which batches of a generation are still wanted.
#[derive(Clone, Copy)]
pub enum Wanted {
    None,
    /// Those above this trim point, of a generation whose end is chosen.
    Above(BatchNumber),
    /// Likewise, of a generation that a recovery may yet ask about. A testimony must not show a gap
    /// above its watermark, so a batch goes only once a watermark that covers it is on disk.
    AboveAndTestimony(BatchNumber),
}

impl Used {
    fn note(&mut self, frame: &Frame) {
        let extent = self.extents.entry(frame.stripe.generation).or_default();
        let number = frame.batch.as_ref().map(|batch| batch.mark.number);
        extent.last = extent.last.max(number.unwrap_or_default());
        extent.watermark = extent.watermark.max(frame.watermark.number);
    }
}

impl Store {
    /// Hands every intact frame on the disk to `visit`.
    pub async fn open(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        segment_bytes: u64,
        mut visit: impl FnMut(Frame, Location),
    ) -> io::Result<Self> {
        let names = disk.list().await?;
        let names = names.iter().filter_map(|name| SegmentName::parse(name));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.sort();
        let mut closed = Vec::new();
        for &name in &names {
            let segment = Rc::new(Segment { name, file: disk.open(&name.file_name()).await? });
            let mut used = Used { segment: segment.clone(), extents: BTreeMap::new() };
            let note = |frame, location| {
                used.note(&frame);
                visit(frame, location);
            };
            segment.scan(note).await?;
            closed.push(used);
        }
        let last_sequence = names.last().map_or(0, |name| name.sequence);
        let spares = Vec::new();
        Ok(Self {
            runtime,
            disk,
            segment_bytes,
            closed,
            active: None,
            filled: 0,
            spares,
            last_sequence,
        })
    }

    /// Makes `frames` durable with one write. With none, it only tries whether the disk works.
    pub async fn append(&mut self, frames: &[Frame]) -> io::Result<Vec<Location>> {
        let (mut used, start) = match self.active.take() {
            Some(active) => active,
            None => (Used { segment: self.new_segment().await?, extents: BTreeMap::new() }, 0),
        };
        let payloads = frames.iter().flat_map(|frame| &frame.batch);
        let estimate = payloads.map(|b| b.mutations.packed().len() + 20 * b.commits.len() + 128);
        let mut bytes = Vec::with_capacity(estimate.sum::<usize>() + BLOCK_BYTES);
        let locations = frames.iter().map(|f| used.segment.encode(f, start, &mut bytes)).collect();
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        let end = start + bytes.len() as u64;
        if frames.is_empty() {
            bytes.resize(TRIAL_BYTES, 0);
        } else if end > self.filled {
            let ahead = (self.segment_bytes / ZEROS_AHEAD_DIVISOR) as usize;
            if bytes.len() * ZEROED_WRITES_MIN <= ahead {
                bytes.resize(ahead.next_multiple_of(BLOCK_BYTES), 0);
            }
            self.filled = start + bytes.len() as u64;
        }

        let written = used.segment.file.write(start, bytes.into()).await;
        if written.is_ok() {
            frames.iter().for_each(|frame| used.note(frame));
        }
        // After a failed sync, nobody knows what the rest of the file holds.
        match written.is_ok() && end < self.segment_bytes {
            true => self.active = Some((used, end)),
            false => self.closed.push(used),
        }
        written.map(|()| locations)
    }

    async fn new_segment(&mut self) -> io::Result<Rc<Segment>> {
        self.last_sequence += 1;
        let name = SegmentName { sequence: self.last_sequence, salt: self.runtime.random() };
        self.filled = if self.spares.is_empty() { 0 } else { self.segment_bytes };
        let file = match self.spares.pop() {
            Some(spare) => {
                self.disk.rename(&spare.name.file_name(), &name.file_name()).await?;
                spare.file.clone()
            }
            None => self.disk.create(&name.file_name()).await?,
        };
        Ok(Rc::new(Segment { name, file }))
    }

    /// Gives up the segments that hold nothing wanted, and returns the files to remove.
    pub fn trim(&mut self, wanted: impl Fn(GenerationId) -> Wanted) -> Vec<String> {
        let active = self.active.as_ref().map(|(used, _)| &used.extents);
        let is_spent = |(generation, extent): (&GenerationId, &Extent)| match wanted(*generation) {
            Wanted::None => true,
            Wanted::Above(trim) => extent.last <= trim,
            Wanted::AboveAndTestimony(trim) => active
                .and_then(|extents| extents.get(generation))
                .is_some_and(|newest| extent.last <= trim.min(newest.watermark)),
        };
        let spent = self.closed.extract_if(.., |used| used.extents.iter().all(is_spent));
        self.spares.extend(spent.map(|used| used.segment));
        let kept = if self.active.is_some() { SPARES_MAX } else { 0 };
        let surplus = self.spares.len().saturating_sub(kept);
        self.spares.drain(..surplus).map(|segment| segment.name.file_name()).collect()
    }
}
