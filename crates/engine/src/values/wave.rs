//! The requests to the disk that are in flight together for one caller, and the memory that they fill.

use std::cell::RefCell;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use super::{Buffer, Pointer, ValueFile};
use crate::files::BLOCK_BYTES;
use crate::{EngineError, Result};

/// Reading this much that nobody wants costs a disk about as much as another request does.
const GAP_BYTES_MAX: u64 = 16 << 10;
/// The most that a log's sync can find ahead of it from one caller.
const BYTES_MAX: usize = 512 << 10;
pub(super) const EXTENTS_MAX: usize = 64;
/// Most waves are of one small value, and all those can use each other's buffers.
pub(super) const BUFFER_BYTES_MIN: usize = 16 << 10;
/// A thread keeps buffers for reuse up to this size in all, and frees the rest.
const SPARE_BYTES_MAX: usize = 1 << 20;

thread_local! {
    static SPARES: RefCell<Vec<Buffer>> = const { RefCell::new(Vec::new()) };
}

#[derive(Default)]
pub(super) struct Wave {
    pub extents: Vec<Extent>,
    pub buffer: Buffer,
    /// Where each record is in the buffer.
    records: Vec<Range<usize>>,
}

/// One request: a part of a file, with one value or several that lie close together.
pub(super) struct Extent {
    pub file: Arc<ValueFile>,
    pub offset: u64,
    /// Where in the buffer it goes.
    pub place: Range<usize>,
    /// How much of it the file must have. The rest only fills its last sector.
    pub needed_bytes: usize,
    pub is_read: bool,
}

impl Wave {
    /// The oldest spare buffers make room for its own.
    pub fn keep_for_reuse(self) {
        if self.buffer.is_contiguous() {
            return;
        }
        SPARES.with_borrow_mut(|spares| {
            spares.push(self.buffer);
            while spares.iter().map(|buffer| buffer.len()).sum::<usize>() > SPARE_BYTES_MAX {
                spares.remove(0);
            }
        });
    }

    /// Says whether there was room, as there always is for the first record. They come in the order of their places.
    pub fn add(&mut self, file: &Arc<ValueFile>, pointer: Pointer) -> bool {
        let (end, alignment) = (pointer.offset + pointer.record_bytes(), file.read_alignment);
        let wanted = pointer.offset / alignment * alignment..end.next_multiple_of(alignment);
        let neighbour = self.extents.last().filter(|last| {
            let end = last.offset + last.place.len() as u64;
            Arc::ptr_eq(&last.file, file) && wanted.start <= end + GAP_BYTES_MAX
        });
        let (offset, start) =
            neighbour.map_or((wanted.start, self.bytes()), |it| (it.offset, it.place.start));
        let (is_joined, place_of) = (neighbour.is_some(), |at| start + (at - offset) as usize);
        let place = start..place_of(wanted.end);
        let is_full = place.end > BYTES_MAX || (!is_joined && self.extents.len() == EXTENTS_MAX);
        if is_full && !self.extents.is_empty() {
            return false;
        }
        let file = self.extents.pop_if(|_| is_joined).map_or_else(|| file.clone(), |it| it.file);
        let needed_bytes = (end - offset) as usize;
        self.extents.push(Extent { file, offset, place, needed_bytes, is_read: false });
        self.records.push(place_of(pointer.offset)..place_of(end));
        true
    }

    pub fn bytes(&self) -> usize {
        self.extents.last().map_or(0, |last| last.place.end)
    }

    /// Gives it a buffer that all its extents fit in. A wave has none while it waits, and never a larger wave's.
    pub fn allocate(&mut self) {
        let alignments = self.extents.iter().map(|it| it.file.read_alignment as usize);
        let (bytes, alignment) = (self.bytes(), alignments.fold(BLOCK_BYTES, usize::max));
        let bytes = bytes.next_power_of_two().max(BUFFER_BYTES_MIN);
        let fits = |it: &Buffer| it.len() == bytes && it.as_ptr().addr().is_multiple_of(alignment);
        if !fits(&self.buffer) {
            let spare = SPARES.with_borrow_mut(|it| Some(it.remove(it.iter().rposition(fits)?)));
            self.buffer = spare.unwrap_or_else(|| Buffer::new(bytes, alignment));
        }
    }

    /// Whether a ring can read it.
    pub fn has_descriptors(&self) -> bool {
        self.extents.iter().all(|extent| extent.file.file.descriptor().is_some())
    }

    pub fn is_read(&self) -> bool {
        self.extents.iter().all(|extent| extent.is_read)
    }

    /// Reads the extents that are left, one after another. So a request that failed in a ring gets its error here.
    pub fn read_rest(&mut self) -> Result<()> {
        self.allocate();
        for extent in self.extents.iter_mut().filter(|extent| !extent.is_read) {
            let target = &mut self.buffer[extent.place.clone()];
            match extent.file.file.read_at_least(target, extent.offset, extent.needed_bytes) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                    return Err(EngineError::Corrupt("a value file is cut short".into()));
                }
                outcome => outcome?,
            }
            extent.is_read = true;
        }
        Ok(())
    }

    /// In the order in which they were added.
    pub fn records(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        assert!(self.is_read(), "the buffer has an earlier wave's bytes");
        self.records.iter().map(|place| &self.buffer[place.clone()])
    }
}
