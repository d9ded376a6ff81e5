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
//! | … | body: a [stored] [`Frame`] or [`Spooled`], which begins with its version. That is from 128 on for the second |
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

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    io,
    rc::Rc,
    sync::Arc,
};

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

use super::{
    assembly::assemble,
    frame::{Frame, Item, Record, Spooled},
    index::{Extent, Index},
    segment_name::SegmentName,
};

const MAGIC: &[u8; 4] = b"LLog";
const INDEX_MAGIC: &[u8; 4] = b"LIdx";
const HEADER_BYTES: usize = 20;
/// Payloads that are at most this far apart share a read.
const GAP_BYTES_MAX: usize = 64 << 10;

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
    /// The length of the records that those refer to, which may lie before `offset`.
    pub referred: usize,
}

/// Where a payload or a cut was last synced, if it has been.
pub type Place = Rc<RefCell<Option<Location>>>;

impl PartialEq for Location {
    fn eq(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.segment, &other.segment)
            && (self.offset, self.len) == (other.offset, other.len)
    }
}

impl Location {
    pub fn new(segment: Rc<Segment>, Extent { offset, len, referred }: Extent) -> Self {
        Self { segment, offset, len, referred }
    }

    /// About how large its batches are.
    pub fn bytes(&self) -> usize {
        self.len.max(self.referred)
    }

    /// Reads the batches, leaving out damaged ones. All look damaged if the file has been reused.
    pub async fn read(&self) -> io::Result<Vec<Frame>> {
        self.read_with(async |offset, len| self.segment.file.read(offset, len).await).await
    }

    /// The batches of `generation` that the device can give back intact.
    pub async fn check(&self, generation: GenerationId) -> BTreeSet<BatchNumber> {
        let file = &self.segment.file;
        let read =
            async |offset, len| Ok(file.read_uncached(offset, len).await.unwrap_or_default());
        let frames = self.read_with(read).await.unwrap_or_default();
        let own = frames.into_iter().filter(|frame| frame.stripe.generation == generation);
        own.filter_map(|frame| Some(frame.batch?.batch_id.number)).collect()
    }

    async fn read_with(
        &self,
        read: impl AsyncFn(u64, usize) -> io::Result<Bytes>,
    ) -> io::Result<Vec<Frame>> {
        let Segment { name, halt, .. } = &*self.segment;
        let (mut whole, mut decisions, mut payloads) = (Vec::new(), Vec::new(), BTreeMap::new());
        let mut stretches = vec![(self.offset, self.len)];
        while let Some((start, len)) = stretches.pop() {
            let bytes = read(start, len).await?;
            let mut earlier = BTreeMap::new();
            for (record, offset, _) in frames(start, &bytes, name.salt) {
                match halt.unless_understood(name, record).await {
                    Record::Spooled(Spooled { item: Item::Payload(_, payload), .. }) => {
                        payloads.insert(offset, payload);
                    }
                    _ if start < self.offset => {}
                    Record::Whole(frame) => whole.push(frame),
                    Record::Spooled(Spooled { stripe, watermark, item }) => {
                        let Item::Decision(decision, extents) = item else { continue };
                        earlier.extend(extents.iter().copied().filter(|it| it.0 < start));
                        decisions.push((stripe, watermark, decision, extents));
                    }
                }
            }
            for (offset, len) in earlier {
                let last =
                    stretches.pop_if(|(at, len)| offset <= *at + (*len + GAP_BYTES_MAX) as u64);
                let start = last.map_or(offset, |(start, _)| start);
                stretches.push((start, (offset - start) as usize + len));
            }
        }
        whole.extend(decisions.into_iter().filter_map(|(stripe, watermark, decision, extents)| {
            let own = extents.iter().map(|(offset, _)| payloads.get(offset).cloned());
            let batch = assemble(&decision, own.collect::<Option<_>>()?)?;
            Some(Frame { stripe, watermark, batch: Some(batch.into()) })
        }));
        Ok(whole)
    }

    /// The run that covers both, if they are that close and that small.
    pub fn joined(&self, other: &Self, bytes_max: u64) -> Option<Self> {
        let offset = self.offset.min(other.offset);
        let len = (self.offset + self.len as u64).max(other.offset + other.len as u64) - offset;
        let (segment, referred) = (self.segment.clone(), self.referred + other.referred);
        let joined = Self { segment, offset, len: len as usize, referred };
        Some(joined)
            .filter(|it| Rc::ptr_eq(&it.segment, &other.segment) && it.bytes() as u64 <= bytes_max)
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
    pub fn encode(self: &Rc<Self>, record: &Record, write: &mut Write) -> Location {
        let offset = write.end();
        match record {
            Record::Whole(frame) => write.push(MAGIC, frame, self.name.salt),
            Record::Spooled(spooled) => write.push(MAGIC, spooled, self.name.salt),
        }
        Location::new(self.clone(), Extent::of(record, offset, (write.end() - offset) as usize))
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

    /// Lists the records that are intact, as are those that they refer to. Also counts the bad blocks.
    pub async fn scan(&self, disk: &dyn Disk) -> io::Result<(Index, usize)> {
        let (mut index, mut intact) = (Index::new(self.name), BTreeSet::new());
        let note = |record: Record, offset, len| {
            intact.insert((offset, len));
            if record.references().iter().all(|it| intact.contains(it)) {
                index.note(&record, offset, len);
            }
        };
        let bad_blocks = self.visit(disk, note).await?;
        Ok((index, bad_blocks))
    }

    /// Reads the whole segment, and hands over each intact record with its offset and length. Counts the bad blocks.
    pub async fn visit(
        &self,
        disk: &dyn Disk,
        mut visit: impl FnMut(Record, u64, usize),
    ) -> io::Result<usize> {
        let (content, bad_blocks) = read_and_count(disk, &*self.file, usize::MAX).await?;
        for (record, offset, len) in frames(0, &content, self.name.salt) {
            visit(self.halt.unless_understood(self.name, record).await, offset, len);
        }
        Ok(bad_blocks)
    }
}

/// The intact frames in the part of a segment that begins at `start`, each with its offset and
/// length.
pub fn frames(
    start: u64,
    content: &[u8],
    salt: u64,
) -> impl Iterator<Item = (Result<Record, FormatError>, u64, usize)> {
    let mut at = 0;
    std::iter::from_fn(move || {
        loop {
            let offset = at + memchr::memmem::find(content.get(at..)?, MAGIC)?;
            match intact_body(&content[offset..], salt ^ (start + offset as u64)) {
                Some(body) => {
                    at = offset + HEADER_BYTES + body.len();
                    let record = match body.first() >= Some(&Spooled::VERSION_MIN) {
                        true => stored::decode(body).map(Record::Spooled),
                        false => stored::decode(body).map(Record::Whole),
                    };
                    return Some((record, start + offset as u64, at - offset));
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
        assert!(Location { segment, offset: 0, len, referred: 0 }.read().now_or_never().is_none());
        assert!(halt.wait().now_or_never().unwrap().to_string().contains(&name.file_name()));
    }
}
