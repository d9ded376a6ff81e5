//! The journal: each change of the index, numbered from 1, until all partitions that it touched have been flushed.
//!
//! A segment is named `FIRST.journal`, after its first record. Numbers are little-endian.
//!
//! | bytes | field of a record |
//! |---|---|
//! | 8 | XXH3 of all that follows, up to the padding |
//! | 8, 8, 8 | its number, the length of the payload, and its own length with padding |
//! | … | the payload, and then as its padding, zeros and [`parity`] up to a whole sector |
//!
//! A bad record may be a torn tail or damage. The file `SYNCED` tells which: it has the number of a record that is
//! durable, and the XXH3 of that. It is only a lower bound, so its own loss does no harm. A segment is synced before
//! the next begins, and is never appended to after a restart.
//!
//! Only a quarantined store repairs a record, so that a live one reports the damage. Early records have no parity.

use std::hash::Hasher;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use twox_hash::XxHash3_64;

use super::journal_extent::{Extent, Segment};
use super::parity;
use super::records::Diagnose;
use super::store::Condition;
use crate::files::{Access, BLOCK_BYTES, File, Folder};
use crate::values::{Buffer, Removed};
use crate::{EngineError, Result};

pub const SUFFIX: &str = ".journal";
pub const MARK: &str = "SYNCED";
/// The journal is dropped in this many steps.
pub const SEGMENTS: u64 = 8;
const HEADER_BYTES: usize = 32;

pub type Sequence = u64;

pub struct Journal {
    folder: Arc<dyn Folder>,
    pub extent: Extent,
    /// The last segment, if it takes more records.
    open: Option<Arc<dyn File>>,
    synced: Sequence,
    marked: Sequence,
    /// Where in the last segment the records begin that were replayed, but may not be durable.
    doubtful_offset: Option<u64>,
}

impl Journal {
    pub fn new(folder: Arc<dyn Folder>) -> Self {
        let extent = Extent::default();
        Self { folder, extent, open: None, synced: 0, marked: 0, doubtful_offset: None }
    }

    /// Applies the records from `first` on, which must reach `durable` at least. It changes no file.
    /// `apply` returns the overhead of each. It is given `None` for the last of some records that are lost, which
    /// is an error beyond `dispensable`. For a store that was set aside, replay ends there, and yields that error.
    pub fn replay(
        &mut self,
        first: Sequence,
        durable: Sequence,
        dispensable: Sequence,
        (diagnose, condition): (&Diagnose, Condition),
        mut apply: impl FnMut(Sequence, Option<&[u8]>) -> Result<u64>,
    ) -> Result<Option<EngineError>> {
        for name in self.folder.list()? {
            if let Some(Ok(first)) = name.strip_suffix(SUFFIX).map(str::parse) {
                let file_bytes = self.folder.open(&name, Access::Read)?.len()?;
                self.extent.segments.insert(first, Segment { file_bytes, overhead_bytes: 0 });
            }
        }
        (self.extent.last, self.marked) = (first - 1, self.read_mark().unwrap_or(0));
        let mut durable = durable.max(self.marked);
        let oldest = self.extent.segments.range(..=first).next_back().map_or(first, |it| *it.0);
        let mut record = Vec::new();
        for (&start, &Segment { file_bytes: bytes, .. }) in
            self.extent.segments.clone().range(oldest..)
        {
            if start > self.extent.last + 1 {
                if start - 1 > dispensable {
                    durable = durable.max(start - 1);
                    break;
                }
                self.extent.last = start - 1;
                apply(self.extent.last, None)?;
            }
            let (file, mut offset) = (self.folder.open(&segment_name(start), Access::Read)?, 0);
            let end =
                self.extent.segments.range(start + 1..).next().map_or(Sequence::MAX, |it| *it.0);
            self.doubtful_offset = None;
            for sequence in start..end {
                let mut length = None;
                diagnose(&mut || {
                    let mut read = read_record(&*file, offset..bytes, sequence, &mut record);
                    if condition != Condition::Sound
                        && (sequence <= durable || end < Sequence::MAX)
                        && !matches!(read, Ok(Some(_)))
                    {
                        let repaired = repair_record(&*file, offset..bytes, sequence, &mut record);
                        read = repaired.map_or(read, |length| Ok(Some(length)));
                    }
                    length = read?;
                    Ok(())
                })?;
                let Some(length) = length else { break };
                if sequence > durable {
                    self.doubtful_offset.get_or_insert(offset);
                }
                if sequence > self.extent.last {
                    self.extent.segments.entry(start).or_default().overhead_bytes +=
                        apply(sequence, Some(&record[HEADER_BYTES..]))?;
                    self.extent.last = sequence;
                }
                offset += length;
            }
        }
        let loss = (self.extent.last.max(dispensable) < durable).then(|| self.loss_of(durable));
        if let Some(loss) = loss.clone().filter(|_| condition != Condition::SetAside) {
            return Err(loss);
        }
        if self.extent.last < durable.min(dispensable) {
            self.extent.last = durable.min(dispensable);
            apply(self.extent.last, None)?;
        }
        Ok(loss)
    }

    /// Makes what was replayed durable. After a failed sync the kernel may show bytes that it will never write, so
    /// they are written again.
    pub fn settle(&mut self) -> io::Result<()> {
        if let Some((start, (&first, &Segment { file_bytes: end, .. }))) =
            self.doubtful_offset.zip(self.extent.segments.last_key_value())
        {
            let (file, mut buffer) =
                (self.folder.open(&segment_name(first), Access::Write)?, vec![0; 1 << 18]);
            for offset in (start..end).step_by(buffer.len()) {
                buffer.truncate((end - offset) as usize);
                file.read_exact_at(&mut buffer, offset)?;
                match file.write_all_at(&buffer, offset) {
                    // A copy-on-write file system needs room even for this.
                    Err(error) if error.kind() == ErrorKind::StorageFull => break,
                    written => written?,
                }
            }
            file.sync()?;
        }
        Ok(())
    }

    /// Begins a new segment if the last has `segment_bytes`. Says how many bytes it has written.
    pub fn append(
        &mut self,
        segment_bytes: u64,
        payload: &[u8],
        overhead_bytes: u64,
    ) -> io::Result<u64> {
        let sequence = self.extent.last + 1;
        let last = self.extent.segments.values().next_back().filter(|_| self.open.is_some());
        if last.is_none_or(|it| it.file_bytes >= segment_bytes) {
            self.sync()?;
            // A crash has left it without a whole record.
            if self.extent.segments.contains_key(&sequence) {
                self.folder.remove(&segment_name(sequence))?;
            }
            // Through the kernel's cache, a whole segment would reach the disk at once, at its sync.
            self.open.insert(self.folder.create(&segment_name(sequence))?).set_direct(true);
            self.extent.segments.insert(sequence, Segment::default());
            self.folder.sync()?;
        }
        let (file, segment) = self
            .open
            .as_ref()
            .zip(self.extent.segments.values_mut().next_back())
            .expect("it is open");
        let (bytes, sector_bytes) = (HEADER_BYTES + payload.len(), sector_bytes(&**file));
        let mut record = Buffer::new(parity::protected_bytes(bytes, sector_bytes), sector_bytes);
        let fields = [sequence, payload.len() as u64, record.len() as u64];
        record[8..HEADER_BYTES].copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        record[HEADER_BYTES..bytes].copy_from_slice(payload);
        record[bytes..].fill(0);
        let checksum = XxHash3_64::oneshot(&record[8..bytes]);
        record[..8].copy_from_slice(&checksum.to_le_bytes());
        parity::protect(&mut record, sector_bytes);
        file.write_all_at(&record, segment.file_bytes)?;
        segment.file_bytes += record.len() as u64;
        segment.overhead_bytes += overhead_bytes;
        self.extent.last = sequence;
        Ok(record.len() as u64)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if let Some(file) = self.open.as_ref().filter(|_| self.synced < self.extent.last) {
            file.sync()?;
        }
        self.synced = self.extent.last;
        Ok(())
    }

    /// Has the next record begin a new segment. The last one must have been synced.
    pub fn close_segment(&mut self) {
        self.open = None;
    }

    pub fn make_durable(&mut self) -> io::Result<()> {
        self.sync()?;
        if self.marked == self.extent.last {
            return Ok(());
        }
        // A mark that could not be read may be in a bad sector.
        let file = match self.marked {
            0 => recreate(&*self.folder, MARK)?,
            _ => self.folder.open(MARK, Access::Write)?,
        };
        let fields = [self.extent.last, XxHash3_64::oneshot(&self.extent.last.to_le_bytes())];
        file.write_all_at(fields.map(u64::to_le_bytes).as_flattened(), 0)?;
        file.sync()?;
        if self.marked == 0 {
            self.folder.sync()?;
        }
        self.marked = self.extent.last;
        Ok(())
    }

    pub fn drop_before(&mut self, needed: Sequence, free: impl Fn(Removed)) -> io::Result<()> {
        for first in self.extent.segments_before(needed) {
            match Removed::from(&*self.folder, &segment_name(first)) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => free(removed?),
            }
            self.extent.segments.remove(&first);
            self.open.take_if(|_| self.extent.segments.is_empty());
        }
        Ok(())
    }

    fn read_mark(&self) -> Option<Sequence> {
        let mut fields = [[0; 8]; 2];
        self.folder
            .open(MARK, Access::Read)
            .ok()?
            .read_exact_at(fields.as_flattened_mut(), 0)
            .ok()?;
        let [sequence, checksum] = fields.map(u64::from_le_bytes);
        (checksum == XxHash3_64::oneshot(&fields[0])).then_some(sequence)
    }

    fn loss_of(&self, durable: Sequence) -> EngineError {
        let last = self.extent.last;
        EngineError::Corrupt(format!(
            "the journal ends at record {last}, but record {durable} was durable"
        ))
    }
}

/// Makes an empty file, in place of any that has the name.
pub fn recreate(folder: &dyn Folder, name: &str) -> io::Result<Arc<dyn File>> {
    match folder.remove(name) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => folder.create(name),
    }
}

/// Opens a file that the store needs, so that the next reads come from the disk.
pub fn open_uncached(folder: &dyn Folder, name: &str) -> Result<Arc<dyn File>> {
    match folder.open(name, Access::Read) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Err(EngineError::Corrupt(format!("the store has no file {name}")))
        }
        file => Ok(file.inspect(|file| file.drop_cache())?),
    }
}

/// Fails unless the segment that begins with `records` has them all. It takes little memory, however large they are.
pub fn check_segment(folder: &dyn Folder, records: std::ops::Range<Sequence>) -> Result<()> {
    const PIECE_BYTES: usize = 1 << 18;
    let file = open_uncached(folder, &segment_name(records.start))?;
    let (mut offset, file_bytes, mut piece) = (0, file.len()?, Vec::new());
    for sequence in records {
        let damage =
            || EngineError::Corrupt(format!("record {sequence} of the journal is damaged"));
        let [checksum, _, payload_bytes, padded_bytes] =
            read_header(&*file, offset..file_bytes, sequence)?.ok_or_else(damage)?;
        let (mut hash, end) = (XxHash3_64::new(), offset + HEADER_BYTES as u64 + payload_bytes);
        for start in (offset + 8..end).step_by(PIECE_BYTES) {
            piece.resize(PIECE_BYTES.min((end - start) as usize), 0);
            file.read_exact_at(&mut piece, start)?;
            hash.write(&piece);
        }
        if hash.finish() != checksum {
            return Err(damage());
        }
        offset += padded_bytes;
    }
    Ok(())
}

fn sector_bytes(file: &dyn File) -> usize {
    file.alignment().max(BLOCK_BYTES)
}

fn segment_name(first: Sequence) -> String {
    format!("{first:012}{SUFFIX}")
}

/// The fields of the header at the start of `place`, if they may be those of the record `expected`.
fn read_header(
    file: &dyn File,
    place: std::ops::Range<u64>,
    expected: Sequence,
) -> io::Result<Option<[u64; 4]>> {
    let Some(room) = place.end.checked_sub(place.start + HEADER_BYTES as u64) else {
        return Ok(None);
    };
    let mut header = [[0; 8]; 4];
    file.read_exact_at(header.as_flattened_mut(), place.start)?;
    let fields @ [_, sequence, payload_bytes, _] = header.map(u64::from_le_bytes);
    Ok((sequence == expected && payload_bytes <= room).then_some(fields))
}

/// Reads the record at the start of `place`. Returns its length with padding, if it is intact.
fn read_record(
    file: &dyn File,
    place: std::ops::Range<u64>,
    expected: Sequence,
    record: &mut Vec<u8>,
) -> io::Result<Option<u64>> {
    let Some([checksum, _, payload_bytes, padded_bytes]) =
        read_header(file, place.clone(), expected)?
    else {
        return Ok(None);
    };
    record.resize(HEADER_BYTES + payload_bytes as usize, 0);
    file.read_exact_at(record, place.start)?;
    Ok((checksum == XxHash3_64::oneshot(&record[8..])).then_some(padded_bytes))
}

/// Like [`read_record`], for a record of which one sector is wrong or unreadable.
fn repair_record(
    file: &dyn File,
    place: std::ops::Range<u64>,
    expected: Sequence,
    record: &mut Vec<u8>,
) -> Option<u64> {
    let sector_bytes = sector_bytes(file);
    let sectors = || {
        place.clone().step_by(sector_bytes).map(|offset| {
            let mut sector = vec![0; sector_bytes];
            _ = file.read_exact_at(&mut sector, offset);
            sector
        })
    };
    // If the header is lost, it is the XOR of the sectors that follow, up to an end that only it knows.
    let rebuilt = sectors().skip(1).scan([0; HEADER_BYTES], |sum, sector| {
        parity::xor(sum, &sector);
        Some(sum.to_vec())
    });
    sectors().take(1).chain(rebuilt).find_map(|header| {
        let [checksum, sequence, payload_bytes, padded_bytes] =
            std::array::from_fn(|field| u64::from_le_bytes(header.as_chunks().0[field]));
        if sequence != expected || payload_bytes > place.end - place.start {
            return None;
        }
        let bytes = HEADER_BYTES + payload_bytes as usize;
        if padded_bytes != parity::protected_bytes(bytes, sector_bytes) as u64 {
            return None;
        }
        record.clear();
        sectors().take(padded_bytes as usize / sector_bytes).for_each(|it| record.extend(it));
        parity::repair(record, sector_bytes);
        record.truncate(bytes);
        let is_whole = record[..HEADER_BYTES] == header[..HEADER_BYTES]
            && checksum == XxHash3_64::oneshot(&record[8..]);
        is_whole.then_some(padded_bytes)
    })
}
