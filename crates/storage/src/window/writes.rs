//! A segment's writes, in the order of their arrival.
//!
//! A write's header, key and value lie together in a slab, so a read waits for memory once, and a
//! write only appends.

use std::ops::Range;

use bytes::BufMut;
use ledgerline_protocol::Version;
use prefetch_index::prefetch_index;

use super::{CACHE_LINE_BYTES, LATEST};

/// Slabs double in size from the first bound to the second. A larger write has a slab to itself.
const SLAB_BYTES: Range<usize> = 1 << 10..1 << 19;
const ALIGNMENT: usize = 8;
const IDS_IN_A_SLAB: usize = SLAB_BYTES.end / ALIGNMENT;
const HEADER_BYTES: usize = 24;
/// A longer key is stored only with its first write.
const REPEATED_KEY_BYTES_MAX: usize = if cfg!(test) { 1 } else { 64 };

/// A write's slab, and its place there. Later writes have greater ids.
pub type WriteId = u32;

pub struct Writes {
    slabs: Vec<Vec<u8>>,
    bytes: usize,
    /// The newest version, and the least id that its writes can have.
    newest: (Version, WriteId),
    /// The version of the writes that were made at [`LATEST`].
    date: Version,
}

#[derive(Clone, Copy)]
struct Header {
    version: Version,
    /// The same key's write at an earlier version.
    previous: Option<WriteId>,
    /// The write whose header the key follows.
    key_holder: WriteId,
    value_bytes: Option<u32>,
    key_bytes: u16,
    /// The value has room up to the next power of two.
    is_padded: bool,
}

impl Default for Writes {
    fn default() -> Self {
        Self { slabs: Vec::new(), bytes: 0, newest: Default::default(), date: LATEST }
    }
}

impl Writes {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn newest_version(&self) -> Version {
        self.newest.0
    }

    /// Gives `version` to all the writes so far, which were made at [`LATEST`].
    pub fn date(&mut self, version: Version) {
        (self.date, self.newest) = (version, (version, 0));
    }

    /// Starts to load a write that will soon be read.
    pub fn prefetch(&self, id: WriteId) {
        let (slab, start) = locate(id);
        prefetch_index(&self.slabs[slab], start);
        prefetch_index(&self.slabs[slab], start + CACHE_LINE_BYTES);
    }

    #[inline]
    pub fn key(&self, id: WriteId) -> &[u8] {
        let header = self.header(id);
        let (slab, start) = locate(header.key_holder);
        &self.slabs[slab][start + HEADER_BYTES..][..header.key_bytes.into()]
    }

    #[inline]
    pub fn value(&self, id: WriteId) -> Option<&[u8]> {
        let header = self.header(id);
        let (slab, start) = header.locate_value(id);
        Some(&self.slabs[slab][start..][..header.value_bytes? as usize])
    }

    #[inline]
    pub fn version(&self, id: WriteId) -> Version {
        match self.header(id).version {
            LATEST => self.date,
            version => version,
        }
    }

    /// The writes of one key, from `latest` back.
    pub fn history(&self, latest: WriteId) -> impl Iterator<Item = WriteId> {
        std::iter::successors(Some(latest), |id| self.header(*id).previous)
    }

    /// Sets or deletes `key`, whose last write was `latest`. Returns its last write from now on.
    pub fn push(
        &mut self,
        latest: Option<WriteId>,
        key: &[u8],
        value: Option<&[u8]>,
        version: Version,
    ) -> WriteId {
        // Repeating a key spares a scan a cache miss, unless the key is so busy that it is cached.
        let is_busy = |id| locate(id).0 + 1 == self.slabs.len();
        let is_stored = latest.is_none_or(|id| key.len() <= REPEATED_KEY_BYTES_MAX && !is_busy(id));
        self.write(latest, is_stored.then_some(key), value, version)
    }

    /// Like [`Self::push`], to delete the key of `latest`.
    pub fn delete(&mut self, latest: WriteId, version: Version) -> WriteId {
        match self.header(latest).value_bytes {
            Some(_) => self.write(Some(latest), None, None, version),
            None => latest,
        }
    }

    /// Adds to the end of a value that `version` itself wrote, if there is room where it lies.
    /// Returns the new length.
    pub fn extend(&mut self, id: WriteId, suffix: &[u8], version: Version) -> Option<usize> {
        let kept = self.header(id).value_bytes.filter(|_| self.version(id) == version)? as usize;
        self.overwrite(id, kept, Some(suffix)).then_some(kept + suffix.len())
    }

    /// Frees the writes in short steps.
    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        self.slabs.into_iter().map(drop)
    }

    /// Without a `key`, the write shares that of `latest`.
    fn write(
        &mut self,
        latest: Option<WriteId>,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        version: Version,
    ) -> WriteId {
        if version != self.newest.0 {
            assert!(version > self.newest.0, "a write's version went down");
            self.newest = (version, self.next_id());
        }
        // Nobody can read between two writes of one version, so the later replaces the earlier.
        // Otherwise one transaction of tiny appends to a large value would leave a copy for each.
        let replaced = latest.filter(|id| *id >= self.newest.1);
        if let Some(id) = replaced.filter(|id| self.overwrite(*id, 0, value)) {
            return id;
        }
        let shared = latest.filter(|_| key.is_none()).map(|id| self.header(id));
        let key = key.unwrap_or_default();
        let own_key_bytes = u16::try_from(key.len()).expect("keys are within their limit");
        let mut header = Header {
            version,
            previous: replaced.map_or(latest, |id| self.header(id).previous),
            key_holder: 0,
            value_bytes: value.map(|value| value.len() as u32),
            key_bytes: shared.map_or(own_key_bytes, |it| it.key_bytes),
            is_padded: replaced.is_some(),
        };
        let bytes = (HEADER_BYTES + key.len() + header.room()).next_multiple_of(ALIGNMENT);
        self.reserve(bytes);
        let id = self.next_id();
        header.key_holder = shared.map_or(id, |it| it.key_holder);
        let slab = self.slabs.last_mut().expect("room is reserved");
        let end = slab.len() + bytes;
        slab.extend_from_slice(&header.encode());
        for part in [key, value.unwrap_or_default()].into_iter().filter(|it| !it.is_empty()) {
            slab.extend_from_slice(part);
        }
        slab.resize(end, 0);
        id
    }

    /// Replaces all but the first `kept` bytes of a value, if there is room. Says whether there was.
    fn overwrite(&mut self, id: WriteId, kept: usize, rest: Option<&[u8]>) -> bool {
        let old = self.header(id);
        let new = Header { value_bytes: rest.map(|rest| (kept + rest.len()) as u32), ..old };
        let rest = rest.unwrap_or_default();
        let fits = kept + rest.len() <= old.room();
        if fits {
            let ((slab, start), (_, value_start)) = (locate(id), old.locate_value(id));
            self.slabs[slab][start..][..HEADER_BYTES].copy_from_slice(&new.encode());
            self.slabs[slab][value_start + kept..][..rest.len()].copy_from_slice(rest);
        }
        fits
    }

    fn reserve(&mut self, bytes: usize) {
        let left = self.slabs.last().map_or(0, |slab| slab.capacity() - slab.len());
        if left < bytes {
            let doubled = self.slabs.last().map_or(SLAB_BYTES.start, |slab| 2 * slab.capacity());
            self.slabs.push(Vec::with_capacity(doubled.min(SLAB_BYTES.end).max(bytes)));
            self.bytes += left;
        }
        self.bytes += bytes;
    }

    fn next_id(&self) -> WriteId {
        let Some((last, full)) = self.slabs.split_last() else { return 0 };
        let id = full.len() * IDS_IN_A_SLAB + IDS_IN_A_SLAB.min(last.len() / ALIGNMENT);
        id.try_into().expect("a segment is frozen long before its ids run out")
    }

    #[inline]
    fn header(&self, id: WriteId) -> Header {
        let (slab, start) = locate(id);
        Header::decode(self.slabs[slab][start..].first_chunk().expect("it was written"))
    }
}

/// A write's slab, and where it starts there.
fn locate(id: WriteId) -> (usize, usize) {
    (id as usize / IDS_IN_A_SLAB, id as usize % IDS_IN_A_SLAB * ALIGNMENT)
}

impl Header {
    const NONE: u32 = u32::MAX;

    fn room(self) -> usize {
        let bytes = self.value_bytes.unwrap_or(0) as usize;
        if self.is_padded { bytes.next_power_of_two() } else { bytes }
    }

    fn locate_value(self, id: WriteId) -> (usize, usize) {
        let (slab, start) = locate(id);
        (slab, start + HEADER_BYTES + if self.key_holder == id { self.key_bytes.into() } else { 0 })
    }

    #[inline]
    fn encode(self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let mut rest = &mut bytes[..];
        rest.put_u64_le(self.version.0);
        rest.put_u32_le(self.previous.unwrap_or(Self::NONE));
        rest.put_u32_le(self.key_holder);
        rest.put_u32_le(self.value_bytes.unwrap_or(Self::NONE));
        rest.put_u16_le(self.key_bytes);
        rest.put_u8(self.is_padded.into());
        bytes
    }

    #[inline]
    fn decode(bytes: &[u8; HEADER_BYTES]) -> Self {
        let word = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        let optional = |index| Some(word(index)).filter(|it| *it != Self::NONE);
        Self {
            version: Version(u64::from_le_bytes(bytes.as_chunks().0[0])),
            previous: optional(2),
            key_holder: word(3),
            value_bytes: optional(4),
            key_bytes: word(5) as u16,
            is_padded: word(5) >> u16::BITS != 0,
        }
    }
}
