//! The log's files.
//!
//! A segment has a [name](super::segment_name), and holds frames. Each write is padded to whole
//! blocks, so that a torn one cannot harm an earlier one. A frame is:
//!
//! | bytes | field |
//! |---|---|
//! | 4 | `LLog` |
//! | 4 | the length of the body |
//! | 4 | checksum of the length |
//! | 8 | checksum of the body |
//! | … | body: a [stored] [`Frame`], which begins with its version |
//!
//! Before its frames, a segment may have the [`Index`] of the one before, laid out likewise under
//! `LIdx`.
//!
//! Numbers are little-endian. Checksums are salted with the segment's salt and the frame's offset,
//! so that neither a user's value nor what a reused file held before can pass for a frame.
//!
//! A reader skips whatever does not check out, and carries on at the next frame that does. It need
//! not tell a torn write from later damage: a log that restarts is never believed alone, and never
//! writes to an old segment. But a frame that checks out and cannot be decoded stops the node.

use std::{collections::BTreeSet, io, rc::Rc, sync::Arc};

use bytes::{Buf, Bytes};
use ledgerline_host::{
    bad_sectors::{read_and_count, read_around},
    halt::Halt,
};
use ledgerline_protocol::{
    BatchNumber, GenerationId, codec,
    stored::{self, FormatError, Stored},
};
use ledgerline_runtime::{BLOCK_BYTES, Disk, File};

use super::{frame::Frame, index::Index, segment_name::SegmentName};

const MAGIC: &[u8; 4] = b"LLog";
const INDEX_MAGIC: &[u8; 4] = b"LIdx";
const HEADER_BYTES: usize = 20;

pub struct Segment {
    pub name: SegmentName,
    pub file: Arc<dyn File>,
    pub halt: Halt,
}

/// Where one frame is, or a run of them.
#[derive(Clone)]
pub struct Location {
    pub segment: Rc<Segment>,
    pub offset: u64,
    pub len: usize,
}

impl PartialEq for Location {
    fn eq(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.segment, &other.segment)
            && (self.offset, self.len) == (other.offset, other.len)
    }
}

impl Location {
    /// Reads the frames, leaving out damaged ones. All look damaged if the file has been reused.
    pub async fn read(&self) -> io::Result<Vec<Frame>> {
        let Segment { name, file, halt } = &*self.segment;
        let bytes = file.read(self.offset, self.len).await?;
        let frames = frames(self.offset, &bytes, name.salt).map(|found| found.0).collect();
        Ok(halt.unless_understood(name, frames).await)
    }

    /// The batches of `generation` that the device can give back intact.
    pub async fn check(&self, generation: GenerationId) -> BTreeSet<BatchNumber> {
        let Segment { name, file, halt } = &*self.segment;
        let bytes = file.read_uncached(self.offset, self.len).await.unwrap_or_default();
        let frames = frames(self.offset, &bytes, name.salt).map(|found| found.0).collect();
        let frames: Vec<Frame> = halt.unless_understood(name, frames).await;
        let own = frames.into_iter().filter(|frame| frame.stripe.generation == generation);
        own.filter_map(|frame| Some(frame.batch?.batch_id.number)).collect()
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
    block_bytes: usize,
}

impl Write {
    pub fn new(start: u64, bytes_expected: usize, block_bytes: usize) -> Self {
        assert!(start.is_multiple_of(block_bytes as u64), "a torn write could harm the one before");
        let mut buffer: Vec<u8> = Vec::with_capacity(bytes_expected + 3 * block_bytes);
        let skipped = buffer.as_ptr().addr().wrapping_neg() % block_bytes;
        buffer.resize(skipped, 0);
        Self { start, buffer, skipped, block_bytes }
    }

    pub fn end(&self) -> u64 {
        self.start + (self.buffer.len() - self.skipped) as u64
    }

    /// Adds zeros, up to at least `bytes` in all, and to the end of a block.
    pub fn pad_to(&mut self, bytes: usize) {
        let len = (self.buffer.len() - self.skipped).max(bytes).next_multiple_of(self.block_bytes);
        self.buffer.resize(self.skipped + len, 0);
    }

    pub fn pad_to_block(&mut self) {
        self.pad_to(0);
    }

    pub fn into_bytes(self) -> Bytes {
        Bytes::from(self.buffer).slice(self.skipped..)
    }

    fn push(&mut self, magic: &[u8; 4], body: &impl Stored, segment_salt: u64) {
        let (at, salt) = (self.buffer.len(), segment_salt ^ self.end());
        self.buffer.extend([0; HEADER_BYTES]);
        stored::encode_into(body, &mut self.buffer);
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

    pub async fn predecessors_index(&self, disk: &dyn Disk) -> io::Result<Option<Index>> {
        let mut bytes = read_around(disk, &*self.file, BLOCK_BYTES).await?;
        let len = body_len(&bytes, self.name.salt).filter(|_| bytes.starts_with(INDEX_MAGIC));
        let Some(len) = len else { return Ok(None) };
        if HEADER_BYTES + len > bytes.len() {
            bytes = read_around(disk, &*self.file, HEADER_BYTES + len).await?;
        }
        let index = intact_body(&bytes, self.name.salt).map(stored::decode).transpose();
        Ok(self.halt.unless_understood(self.name, index).await)
    }

    /// Reads the whole segment, and lists the frames that are intact. Also counts its bad blocks.
    pub async fn scan(self: &Rc<Self>, disk: &dyn Disk) -> io::Result<(Index, usize)> {
        let (content, bad_blocks) = read_and_count(disk, &*self.file, usize::MAX).await?;
        let mut index = Index::new(self.name);
        for (frame, offset, len) in frames(0, &content, self.name.salt) {
            let frame = self.halt.unless_understood(self.name, frame).await;
            index.note(&frame, offset, len);
        }
        Ok((index, bad_blocks))
    }
}

/// The intact frames in the part of a segment that begins at `start`, each with its offset and
/// length.
pub fn frames(
    start: u64,
    content: &[u8],
    salt: u64,
) -> impl Iterator<Item = (Result<Frame, FormatError>, u64, usize)> {
    let mut at = 0;
    std::iter::from_fn(move || {
        loop {
            let offset = at + memchr::memmem::find(content.get(at..)?, MAGIC)?;
            match intact_body(&content[offset..], salt ^ (start + offset as u64)) {
                Some(body) => {
                    at = offset + HEADER_BYTES + body.len();
                    return Some((stored::decode(body), start + offset as u64, at - offset));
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

/// The body of the frame that `bytes` begin with, or `None` if it is damaged.
fn intact_body(bytes: &[u8], salt: u64) -> Option<&[u8]> {
    let len = body_len(bytes, salt)?;
    let (header, body) = bytes.get(..HEADER_BYTES + len)?.split_at(HEADER_BYTES);
    (header[12..] == codec::salted_checksum(salt, body).to_le_bytes()).then_some(body)
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::BoxFuture};

    use super::*;

    struct Fixed(Bytes);

    impl File for Fixed {
        fn read(&self, _: u64, _: usize) -> BoxFuture<'static, io::Result<Bytes>> {
            std::future::ready(Ok(self.0.clone())).boxed()
        }

        fn write(&self, _: u64, _: Bytes) -> BoxFuture<'static, io::Result<()>> {
            unreachable!("it is only read")
        }
    }

    /// A restart trusts a segment's index, so it is a subscriber's read that meets such a frame.
    #[test]
    fn reading_an_intact_frame_of_an_unknown_version_stops_the_node() {
        let body = [Frame::VERSION + 1];
        let content = Bytes::from([&header(&body, 7)[..], &body].concat());
        let (name, halt) = (SegmentName { sequence: 1, salt: 7, writer: None }, Halt::default());
        let (len, file) = (content.len(), Arc::new(Fixed(content)));
        let segment = Rc::new(Segment { name, file, halt: halt.clone() });
        assert!(Location { segment, offset: 0, len }.read().now_or_never().is_none());
        assert!(halt.wait().now_or_never().unwrap().to_string().contains(&name.file_name()));
    }
}
