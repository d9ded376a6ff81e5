//! Reading many values with few requests to the disk, and few waits for it.
//!
//! Values that lie close together are read as one *extent*, and a *wave* of extents is in flight at
//! once. Rows that were written together, or collected together, are neighbours in a file.

use std::cell::RefCell;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use super::{Buffer, Extent, Pointer, ValueFile, hash_key};
use crate::{EngineError, Result};

/// Reading this much that nobody wants costs a disk about as much as another request does.
const GAP_BYTES_MAX: u64 = 8 << 10;
/// The most that is read at once, which is the most that other requests to the disk can find ahead
/// of them.
const WAVE_BYTES: usize = 256 << 10;

thread_local! {
    static BUFFER: RefCell<Option<Buffer>> = const { RefCell::new(None) };
}

/// Values that are wanted.
#[derive(Default)]
pub struct Reads(Vec<Read>);

struct Read {
    slot: usize,
    key_hash: u64,
    pointer: Pointer,
    file: Arc<ValueFile>,
}

impl Read {
    fn aligned(&self) -> Range<u64> {
        let (Pointer { offset, .. }, alignment) = (self.pointer, self.file.read_alignment);
        let end = offset + self.pointer.record_bytes();
        offset / alignment * alignment..end.next_multiple_of(alignment)
    }
}

impl Reads {
    /// `slot` is the caller's name for the value.
    pub fn add(&mut self, slot: usize, key: &[u8], pointer: Pointer, file: Arc<ValueFile>) {
        self.0.push(Read { slot, key_hash: hash_key(key), pointer, file });
    }

    /// Delivers each value with its slot, in any order.
    pub fn run(self, mut deliver: impl FnMut(usize, &[u8])) -> Result<()> {
        self.each(|read, value| deliver(read.slot, value))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn are_on_a_real_disk(&self) -> bool {
        self.0.first().is_some_and(|read| read.file.file.descriptor().is_some())
    }

    pub(super) fn run_and_cache(self, mut deliver: impl FnMut(usize, &[u8])) -> Result<()> {
        self.each(|read, value| {
            read.file.cache.insert(read.pointer, value);
            deliver(read.slot, value);
        })
    }

    fn each(mut self, mut deliver: impl FnMut(&Read, &[u8])) -> Result<()> {
        self.0.sort_unstable_by_key(|read| (read.pointer.file, read.pointer.offset));
        let mut rest = &self.0[..];
        while !rest.is_empty() {
            let (extents, places) = plan_wave(rest);
            let wave = rest.split_off(..places.len()).expect("it planned no more");
            let mut buffer = read_wave(&extents)?;
            for (read @ Read { key_hash, pointer, .. }, place) in wave.iter().zip(places) {
                let record = &buffer.bytes()[place..][..pointer.record_bytes() as usize];
                let (value, checksum) = record.split_at(pointer.bytes);
                if checksum != pointer.checksum(*key_hash, value) {
                    return Err(EngineError::Corrupt(format!("{pointer:?} fails its checksum")));
                }
                deliver(read, value);
            }
            BUFFER.set(Some(buffer));
        }
        Ok(())
    }
}

/// Takes the first of `reads`, at least one, and says where in the buffer each one's record will be.
fn plan_wave(reads: &[Read]) -> (Vec<Extent<'_>>, Vec<usize>) {
    let (mut extents, mut places) = (Vec::<Extent>::new(), Vec::new());
    for read in reads {
        let (wanted, file) = (read.aligned(), &read.file.file);
        let used = extents.last().map_or(0, |last| last.place.end);
        let neighbour = extents.last().filter(|last| {
            let end = last.offset + last.place.len() as u64;
            Arc::ptr_eq(last.file, file) && wanted.start <= end + GAP_BYTES_MAX
        });
        let (offset, start) =
            neighbour.map_or((wanted.start, used), |it| (it.offset, it.place.start));
        let place = start..start + (wanted.end - offset) as usize;
        let is_joined = neighbour.is_some();
        let is_full = place.end > WAVE_BYTES || (!is_joined && extents.len() == 32);
        if is_full && !extents.is_empty() {
            break;
        }
        extents.pop_if(|_| is_joined);
        places.push(start + (read.pointer.offset - offset) as usize);
        let needed_bytes = (read.pointer.offset + read.pointer.record_bytes() - offset) as usize;
        extents.push(Extent { file, offset, place, needed_bytes });
    }
    (extents, places)
}

fn read_wave(extents: &[Extent]) -> Result<Buffer> {
    let bytes = extents.last().map_or(0, |last| last.place.end);
    let reused = BUFFER.take().and_then(|mut it| (it.bytes().len() >= bytes).then_some(it));
    let mut buffer = reused.unwrap_or_else(|| Buffer::new(bytes.next_power_of_two()));
    let is_read = &mut vec![false; extents.len()];
    #[cfg(feature = "folders")]
    if extents.len() > 1 && extents[0].file.descriptor().is_some() {
        buffer = super::ring::read(extents, buffer, is_read)?;
    }
    for (extent, _) in extents.iter().zip(is_read).filter(|(_, is)| !**is) {
        read_extent(extent, &mut buffer.bytes()[extent.place.clone()])?;
    }
    Ok(buffer)
}

fn read_extent(extent: &Extent, target: &mut [u8]) -> Result<()> {
    match extent.file.read_at_least(target, extent.offset, extent.needed_bytes) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
            Err(EngineError::Corrupt("a value file is cut short".into()))
        }
        outcome => Ok(outcome?),
    }
}
