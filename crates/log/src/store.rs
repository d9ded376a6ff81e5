//! The segments of one node, which all its generations share: a recovery creates no file.
//!
//! Only one segment is written to, and never again after a failed write or a restart. A segment
//! that holds nothing wanted becomes a *spare*, and is reused under a new name and salt.

use std::{collections::VecDeque, io, rc::Rc, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_host::{Settings, halt::Halt};
use ledgerline_protocol::{BatchNumber, GenerationId, Version, messages::log::Stripe};
use ledgerline_runtime::{Disk, Instant, Runtime, probe};

use super::{
    frame::Record,
    index::{Index, Listing},
    segment::{Location, Segment, Write},
    segment_name::{SegmentName, Writer},
};

/// Overwriting a file syncs faster than growing one, and removing one disturbs the whole device. So
/// spent segments are kept for reuse: this many, and this share of those in use.
const SPARES_MIN: usize = 2;
const SPARES_DIVISOR: usize = 4;
/// A small write that grows a new file also writes this fraction of a segment in zeros, so that the
/// next writes overwrite.
const ZEROS_AHEAD_DIVISOR: u64 = 128;
/// A write is small if this many like it fit in those zeros.
const ZEROED_WRITES_MIN: usize = 8;
/// The size of a write that only tests the disk.
const TEST_WRITE_BYTES: usize = 64 << 10;
/// A segment is at least this many times as long as what its first write has [spooled](super::spool), most of it again.
const FIRST_SPOOLS_MIN: u64 = 4;
const OPENED_AT_ONCE: usize = 16;
/// A [purge](Store::purge_if_due) of the logs copies nothing, so it can come far more often than a store's.
const PURGE_INTERVAL_MAX: Duration = Duration::from_hours(12);

pub struct Store {
    runtime: Runtime,
    disk: Arc<dyn Disk>,
    halt: Halt,
    segment_bytes: u64,
    reserve_bytes: u64,
    /// The segments that are no longer written to, oldest first.
    closed: Vec<Closed>,
    active: Option<Active>,
    /// The index of the segment that was closed last. The next segment begins with it.
    unwritten_index: Option<Index>,
    /// Spent segments for reuse. They are taken oldest first, because each holds the index of the
    /// one before.
    spares: VecDeque<Rc<Segment>>,
    /// Spent segments that have been [reserved](Self::reserve).
    reserved: Vec<Closed>,
    last_sequence: u64,
    purge_interval: Duration,
    purged_at: Instant,
    /// The segments up to this one are not reused.
    last_stale_sequence: u64,
}

struct Active {
    segment: Rc<Segment>,
    index: Index,
    end: u64,
    /// How far its file has been written, in this use or an earlier one.
    filled: u64,
    /// It is closed once it is this long.
    limit: u64,
}

struct Closed {
    segment: Rc<Segment>,
    /// The segment's last batch of each stripe, and whether it has spooled records of that.
    lasts: Vec<(GenerationId, BatchNumber, bool)>,
    /// Then it may hold more than is known, so it gets no index, and each start scans it anew.
    has_bad_blocks: bool,
    newest: Version,
    was_reserved: bool,
}

/// Which batches of a generation are still wanted.
#[derive(Clone, Copy)]
pub enum Wanted {
    None,
    /// Those above this trim point, of a generation whose end is chosen.
    Above(BatchNumber),
    /// Those above this trim point, and the tail of a generation that a recovery may yet ask about.
    /// A seal reply must not show a gap above its watermark, so a batch goes only once a watermark
    /// that covers it is on disk.
    AboveAndTail(BatchNumber),
}

impl Store {
    /// Hands every segment among the disk's `files` to `visit`, oldest first, with its index.
    pub async fn open(
        runtime: Runtime,
        disk: Arc<dyn Disk>,
        files: Vec<String>,
        settings: &Settings,
        halt: Halt,
        mut visit: impl FnMut(&Rc<Segment>, &Index),
    ) -> io::Result<Self> {
        let mut names = Vec::new();
        for file in files {
            let Some(name) = SegmentName::parse(&file) else { continue };
            names.push(halt.unless_understood(&file, name).await);
        }
        names.sort();
        let last_sequence = names.last().map_or(0, |name| name.sequence);
        let mut store = Self {
            purge_interval: settings.purge_after.min(PURGE_INTERVAL_MAX),
            purged_at: runtime.now(),
            // The time of the last purge is not stored, so each start is one. Nor may a segment that is found here
            // be reused: it may be an old link to the file of a later one.
            last_stale_sequence: last_sequence,
            runtime,
            disk: disk.clone(),
            halt: halt.clone(),
            segment_bytes: settings.log_segment_bytes,
            reserve_bytes: settings.disk_reserve_bytes,
            closed: Vec::new(),
            active: None,
            unwritten_index: None,
            spares: VecDeque::new(),
            reserved: Vec::new(),
            last_sequence,
        };
        let open = async |name: SegmentName| {
            let file = disk.open(&name.file_name()).await?;
            let segment = Rc::new(Segment { name, file, halt: halt.clone() });
            io::Result::Ok((segment.predecessors_index(&*disk).await?, segment))
        };
        let mut opened = stream::iter(names).map(open).buffered(OPENED_AT_ONCE).fuse();
        let mut next = opened.try_next().await?;
        while let Some((_, segment)) = next {
            next = opened.try_next().await?;
            let index = next.as_mut().and_then(|(index, _)| index.take());
            let (index, bad_blocks) =
                match index.filter(|index| index.segment.is_same_segment(segment.name)) {
                    Some(index) => {
                        probe("log: trusted a segment's index");
                        (index, 0)
                    }
                    None => segment.scan(&*disk).await?,
                };
            visit(&segment, &index);
            store.close(segment, index, bad_blocks);
        }
        Ok(store)
    }

    /// The segment that a write of these `stripes` will go to, unless that is a new one.
    pub fn segment_for(
        &mut self,
        stripes: &[Stripe],
        writer: Option<Writer>,
    ) -> Option<Rc<Segment>> {
        // An earlier build keeps a segment only for the last of a generation's stripes in it.
        let has_other_stripe = |active: &mut Active| {
            stripes.iter().any(|stripe| {
                active.index.listing(stripe.generation).is_some_and(|it| it.stripe != *stripe)
            })
        };
        let is_unfit = |it: &mut Active| has_other_stripe(it) || it.segment.name.writer != writer;
        if let Some(active) = self.active.take_if(is_unfit) {
            self.close(active.segment, active.index, 0);
        }
        self.active.as_ref().map(|active| active.segment.clone())
    }

    /// Makes `frames` durable with one write, after [`Self::segment_for`]. With none, it only tries whether the disk works.
    pub async fn append(
        &mut self,
        frames: &[Record],
        writer: Option<Writer>,
    ) -> io::Result<Vec<Location>> {
        let mut active = match self.active.take() {
            Some(active) => active,
            None => self.new_segment(writer).await?,
        };
        let start = active.end;
        let bytes_expected = frames.iter().map(Record::bytes_expected).sum();
        let mut write = Write::new(start, bytes_expected, active.segment.file.block_bytes());
        if let Some(index) = self.unwritten_index.take() {
            active.segment.encode_index(&index, &mut write);
        }
        let locations: Vec<_> =
            frames.iter().map(|f| active.segment.encode(f, &mut write)).collect();
        write.pad_to_block();
        active.end = write.end();
        if start == 0 {
            let spooled =
                frames.iter().zip(&locations).filter(|it| matches!(it.0, Record::Spooled(_)));
            let bytes: u64 = spooled.map(|(_, at)| at.len as u64).sum();
            active.limit = active.limit.max(FIRST_SPOOLS_MIN * bytes);
        }
        let zeros = (self.segment_bytes / ZEROS_AHEAD_DIVISOR) as usize;
        if frames.is_empty() {
            write.pad_to(TEST_WRITE_BYTES);
        } else if active.end > active.filled
            && (active.end - start) as usize * ZEROED_WRITES_MIN <= zeros
            && self.has_space_to_spare()
        {
            write.pad_to(zeros);
        }
        active.filled = active.filled.max(write.end());

        let written = active.segment.file.write(start, write.into_bytes()).await;
        if written.is_ok() {
            frames
                .iter()
                .zip(&locations)
                .for_each(|(frame, at)| active.index.note(frame, at.offset, at.len));
        }
        // After a failed sync, nobody knows what the rest of the file holds.
        match written.is_ok() && active.end < active.limit {
            true => self.active = Some(active),
            false => self.close(active.segment, active.index, 0),
        }
        written.map(|()| locations)
    }

    /// As if every segment in use were full.
    pub fn kept_bytes(&self) -> u64 {
        (self.closed.len() as u64 + 1) * self.segment_bytes
    }

    /// Whether batches that seem to be missing may lie in blocks that could not be read at the start.
    pub fn has_bad_blocks(&self) -> bool {
        self.closed.iter().any(|closed| closed.has_bad_blocks)
    }

    fn has_space_to_spare(&self) -> bool {
        self.disk.free_bytes() > 2 * self.reserve_bytes
    }

    fn close(&mut self, segment: Rc<Segment>, index: Index, bad_blocks: usize) {
        let last = |of: &Listing| (of.stripe.generation, of.last(), of.has_spool);
        let lasts = index.listings().map(last).collect();
        self.closed.push(Closed {
            segment,
            lasts,
            has_bad_blocks: bad_blocks > 0,
            newest: index.newest_version(),
            was_reserved: false,
        });
        self.unwritten_index = (bad_blocks == 0).then_some(index);
    }

    async fn new_segment(&mut self, writer: Option<Writer>) -> io::Result<Active> {
        self.last_sequence += 1;
        let name =
            SegmentName { sequence: self.last_sequence, salt: self.runtime.random(), writer };
        let (file, filled) = match self.spares.pop_front() {
            Some(spare) => {
                self.disk.rename(&spare.name.file_name(), &name.file_name()).await?;
                (spare.file.clone(), self.segment_bytes)
            }
            None => (self.disk.create(&name.file_name()).await?, 0),
        };
        Ok(Active {
            segment: Rc::new(Segment { name, file, halt: self.halt.clone() }),
            index: Index::new(name),
            end: 0,
            filled,
            limit: self.segment_bytes,
        })
    }

    /// Forgets the segments that a stranger wrote, so that they are never reused or removed.
    pub fn disown(&mut self, is_stranger: impl Fn(Writer) -> bool) -> Vec<SegmentName> {
        let is_foreign = |it: &mut Closed| it.segment.name.writer.is_some_and(&is_stranger);
        self.closed.extract_if(.., is_foreign).map(|closed| closed.segment.name).collect()
    }

    /// Keeps each segment for as long as `is_reserved` says, given its newest version. One that has ever been
    /// reserved is not reused, so that it does not linger as a spare. Returns the files to remove.
    pub fn reserve(
        &mut self,
        mut is_reserved: impl FnMut(&Rc<Segment>, Version) -> bool,
    ) -> Vec<String> {
        if let Some(active) = &self.active {
            is_reserved(&active.segment, active.index.newest_version());
        }
        for closed in &mut self.closed {
            closed.was_reserved |= is_reserved(&closed.segment, closed.newest);
        }
        let freed = self.reserved.extract_if(.., |it| !is_reserved(&it.segment, it.newest));
        freed.map(|it| it.segment.name.file_name()).collect()
    }

    /// Gives up the segments that hold nothing wanted, and returns the files to remove.
    ///
    /// A segment with bad blocks may hold any batch of an earlier boot, so it stays while
    /// `are_old_batches_wanted`.
    pub fn trim(
        &mut self,
        wanted: impl Fn(GenerationId) -> Wanted,
        are_old_batches_wanted: bool,
    ) -> Vec<String> {
        let active = self.active.as_ref();
        let is_spent =
            |&(generation, last, has_spool): &(_, BatchNumber, bool)| match wanted(generation) {
                Wanted::None => true,
                // Only a cluster that works has a trim point.
                Wanted::Above(trim) => last <= trim && (!has_spool || trim.0 > 0),
                Wanted::AboveAndTail(trim) => active
                    .and_then(|active| active.index.listing(generation))
                    .filter(|newest| newest.has_spool || !has_spool)
                    .is_some_and(|newest| last <= trim.min(newest.watermark.number)),
            };
        let is_unknown = |it: &Closed| it.has_bad_blocks && are_old_batches_wanted;
        let spent =
            self.closed.extract_if(.., |it| !is_unknown(it) && it.lasts.iter().all(is_spent));
        for closed in spent {
            match closed.was_reserved {
                true => self.reserved.push(closed),
                false => self.spares.push_back(closed.segment),
            }
        }
        let extra = if self.has_space_to_spare() { self.closed.len() / SPARES_DIVISOR } else { 0 };
        // A node that has ceased to be a log must not sit on the room that its storage lacks.
        let is_serving = |active: &&Active| {
            let mut generations = active.index.listings().map(|of| wanted(of.stripe.generation));
            generations.any(|it| matches!(it, Wanted::AboveAndTail(_)))
        };
        let is_full = self.disk.free_bytes() < self.reserve_bytes / 4;
        let kept = active.filter(|it| !is_full || is_serving(it)).map_or(0, |_| SPARES_MIN + extra);
        let surplus = self.spares.len().saturating_sub(kept);
        let mut removed = Vec::from_iter(self.spares.drain(..surplus));
        self.purge_if_due();
        let is_stale = |it: &Rc<Segment>| it.name.sequence <= self.last_stale_sequence;
        removed.extend(self.spares.iter().filter(|it| is_stale(it)).cloned());
        self.spares.retain(|it| !is_stale(it));
        removed.iter().map(|segment| segment.name.file_name()).collect()
    }

    /// Cleared values could stay for ever in the end of a reused file, or in the last segments of a node that is no
    /// longer a log. So from time to time, every present segment is marked to be removed once it is spent.
    fn purge_if_due(&mut self) {
        if self.runtime.now() - self.purged_at >= self.purge_interval {
            (self.purged_at, self.last_stale_sequence) = (self.runtime.now(), self.last_sequence);
            if let Some(active) = self.active.take() {
                self.close(active.segment, active.index, 0);
            }
        }
    }
}
