//! The log's files.
//!
//! A segment is named `log-v2-SEQUENCE-SALT`, and holds frames. Each write is padded to whole
//! blocks, so that a torn one cannot harm an earlier one. A frame is:
//!
//! | bytes | field |
//! |---|---|
//! | 4 | `LLog` |
//! | 4 | the length of the body |
//! | 4 | checksum of the length |
//! | 8 | checksum of the body |
//! | … | body: a [`Frame`] |
//!
//! Before its frames, a segment may have the [`Index`] of the one before, laid out likewise under
//! `LIdx`.
//!
//! Numbers are little-endian. Checksums are salted with the segment's salt and the frame's offset,
//! so that neither a user's value nor what a reused file held before can pass for a frame.
//!
//! A reader skips whatever does not check out, and carries on at the next frame that does. It need
//! not tell a torn write from later damage: a log that restarts is never believed alone, and never
//! writes to an old segment.

use std::{io, rc::Rc, sync::Arc};

use bytes::{Buf, Bytes};
use ledgerline_protocol::{
    Mark, codec,
    messages::log::{Batch, Freight, Stripe},
};
use ledgerline_runtime::{BLOCK_BYTES, File};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::index::Index;

const PREFIX: &str = "log-";
const FORMAT: &str = "v2";
/// Its batches lack their last field. Its files are renamed, so that old builds then refuse them.
const OLD_FORMAT: &str = "v1";
const MAGIC: &[u8; 4] = b"LLog";
const INDEX_MAGIC: &[u8; 4] = b"LIdx";
const HEADER_BYTES: usize = 20;

/// Says all that a restarted log needs, so that no frame depends on another.
#[derive(Serialize, Deserialize)]
pub struct Frame {
    pub stripe: Stripe,
    pub watermark: Mark,
    /// `None` in the frame that opens a stripe.
    pub batch: Option<Rc<Batch>>,
}

impl Frame {
    /// Roughly its size on disk, to spare a buffer from growing.
    pub fn bytes_expected(&self) -> usize {
        let bytes = |batch: &Batch| batch.bytes() + 20 * batch.commits.len() + 128;
        self.batch.as_deref().map_or(0, bytes)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentName {
    pub sequence: u64,
    pub salt: u64,
}

impl SegmentName {
    /// `None` for a file that is not the log's.
    pub fn parse(name: &str) -> Option<io::Result<Self>> {
        let parts: Vec<_> = name.strip_prefix(PREFIX)?.split('-').collect();
        let parsed = || match parts[..] {
            [FORMAT | OLD_FORMAT, sequence, salt] => {
                let salt = u64::from_str_radix(salt, 16).ok()?;
                Some(Self { sequence: sequence.parse().ok()?, salt })
            }
            _ => None,
        };
        Some(parsed().ok_or_else(|| io::Error::other(format!("{name} is in an unknown format"))))
    }

    pub fn file_name(self) -> String {
        format!("{PREFIX}{FORMAT}-{:010}-{:016x}", self.sequence, self.salt)
    }
}

pub struct Segment {
    pub name: SegmentName,
    pub file: Arc<dyn File>,
}

/// Where one frame is, or a run of them.
#[derive(Clone)]
pub struct Location {
    pub segment: Rc<Segment>,
    pub offset: u64,
    pub len: usize,
}

impl Location {
    /// Leaves out frames that are damaged, which all are if the file has been reused.
    pub async fn read(&self) -> io::Result<Vec<Frame>> {
        let bytes = self.segment.file.read(self.offset, self.len).await?;
        Ok(frames_from(self.offset, &bytes, self.segment.name.salt).map(|found| found.0).collect())
    }

    /// The run that covers both, if they are that close.
    pub fn joined(&self, other: &Self, bytes_max: u64) -> Option<Self> {
        let offset = self.offset.min(other.offset);
        let len = (self.offset + self.len as u64).max(other.offset + other.len as u64) - offset;
        let are_close = Rc::ptr_eq(&self.segment, &other.segment) && len <= bytes_max;
        are_close.then(|| Self { segment: self.segment.clone(), offset, len: len as usize })
    }
}

/// The bytes for one write, which begin on a block in memory as they will in the file.
pub struct Write {
    start: u64,
    buffer: Vec<u8>,
    /// How much of `buffer` only serves to align the rest.
    skipped: usize,
}

impl Write {
    pub fn new(start: u64, bytes_expected: usize) -> Self {
        let mut buffer: Vec<u8> = Vec::with_capacity(bytes_expected + 3 * BLOCK_BYTES);
        let skipped = buffer.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        buffer.resize(skipped, 0);
        Self { start, buffer, skipped }
    }

    pub fn end(&self) -> u64 {
        self.start + (self.buffer.len() - self.skipped) as u64
    }

    /// Adds zeros, up to at least `bytes` in all, and to the end of a block.
    pub fn pad_to(&mut self, bytes: usize) {
        let len = (self.buffer.len() - self.skipped).max(bytes).next_multiple_of(BLOCK_BYTES);
        self.buffer.resize(self.skipped + len, 0);
    }

    pub fn pad_to_block(&mut self) {
        self.pad_to(0);
    }

    pub fn into_bytes(self) -> Bytes {
        Bytes::from(self.buffer).slice(self.skipped..)
    }

    fn push(&mut self, magic: &[u8; 4], body: &impl Serialize, segment_salt: u64) {
        let (at, salt) = (self.buffer.len(), segment_salt ^ self.end());
        self.buffer.extend([0; HEADER_BYTES]);
        codec::encode_into(body, &mut self.buffer);
        let (space, body) = self.buffer[at..].split_at_mut(HEADER_BYTES);
        space.copy_from_slice(&header(body, salt));
        space[..magic.len()].copy_from_slice(magic);
    }
}

impl Segment {
    pub fn encode(self: &Rc<Self>, frame: &Frame, write: &mut Write) -> Location {
        let offset = write.end();
        write.push(MAGIC, frame, self.name.salt);
        Location { segment: self.clone(), offset, len: (write.end() - offset) as usize }
    }

    pub fn encode_index(&self, predecessors: &Index, write: &mut Write) {
        assert_eq!(write.end(), 0, "an index comes first");
        write.push(INDEX_MAGIC, predecessors, self.name.salt);
    }

    pub async fn predecessors_index(&self) -> io::Result<Option<Index>> {
        let mut bytes = self.file.read(0, BLOCK_BYTES).await?;
        let len = body_len(&bytes, self.name.salt).filter(|_| bytes.starts_with(INDEX_MAGIC));
        let Some(len) = len else { return Ok(None) };
        if HEADER_BYTES + len > bytes.len() {
            bytes = self.file.read(0, HEADER_BYTES + len).await?;
        }
        Ok(decode(&bytes, self.name.salt).map(|(index, _)| index))
    }

    /// Reads it all, and lists the frames that are intact.
    pub async fn scan(self: &Rc<Self>) -> io::Result<Index> {
        let (content, mut index) = (self.file.read(0, usize::MAX).await?, Index::new(self.name));
        for (frame, offset, len) in frames(&content, self.name.salt) {
            index.note(&frame, &Location { segment: self.clone(), offset, len });
        }
        Ok(index)
    }
}

/// The intact frames in a segment's content, each with its offset and length.
pub fn frames(content: &[u8], salt: u64) -> impl Iterator<Item = (Frame, u64, usize)> {
    frames_from(0, content, salt)
}

/// Likewise, for the part of a segment that begins at `start`.
fn frames_from(start: u64, content: &[u8], salt: u64) -> impl Iterator<Item = (Frame, u64, usize)> {
    let mut at = 0;
    std::iter::from_fn(move || {
        loop {
            let offset = at + memchr::memmem::find(content.get(at..)?, MAGIC)?;
            match decode(&content[offset..], salt ^ (start + offset as u64)) {
                Some((frame, len)) => {
                    at = offset + len;
                    return Some((frame, start + offset as u64, len));
                }
                None => at = offset + 1,
            }
        }
    })
}

pub fn header(body: &[u8], salt: u64) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    let len = (body.len() as u32).to_le_bytes();
    header[..4].copy_from_slice(MAGIC);
    header[4..8].copy_from_slice(&len);
    header[8..12].copy_from_slice(&(codec::salted_checksum(salt, &len) as u32).to_le_bytes());
    header[12..].copy_from_slice(&codec::salted_checksum(salt, body).to_le_bytes());
    header
}

fn body_len(bytes: &[u8], salt: u64) -> Option<usize> {
    let mut header = bytes.get(MAGIC.len()..HEADER_BYTES)?;
    let (len, checksum) = (header.get_u32_le(), header.get_u32_le());
    (codec::salted_checksum(salt, &len.to_le_bytes()) as u32 == checksum).then_some(len as usize)
}

fn decode<T: DeserializeOwned>(bytes: &[u8], salt: u64) -> Option<(T, usize)> {
    let len = body_len(bytes, salt)?;
    let (header, body) = bytes.get(..HEADER_BYTES + len)?.split_at(HEADER_BYTES);
    if header[12..] != codec::salted_checksum(salt, body).to_le_bytes() {
        return None;
    }
    let in_old_format = |_| codec::decode(&[body, &codec::encode(&None::<Freight>)].concat());
    Some((codec::decode(body).or_else(in_old_format).ok()?, HEADER_BYTES + len))
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{BatchNumber, CommitId, GenerationId, Mutation, Mutations};

    use super::*;

    #[test]
    fn reads_a_frame_of_the_old_format() {
        let generation = GenerationId { ordinal: 1, attempt: 1 };
        let stripe = Stripe { generation, first: BatchNumber(1), stride: 1.try_into().unwrap() };
        let set = Mutation::new(ledgerline_protocol::MutationKind::Set, b"key", b"value");
        let mutations = Mutations::from_iter([set]);
        let batch = (Mark::ORIGIN, Vec::<(CommitId, u16)>::new(), &mutations);
        let mut write = Write::new(0, 0);
        write.push(MAGIC, &(stripe, Mark::ORIGIN, Some(batch)), 7);
        let (frame, ..) = frames(&write.into_bytes(), 7).next().unwrap();
        let batch = frame.batch.unwrap();
        assert_eq!((&batch.mutations, &batch.freight), (&mutations, &None));
    }
}
