//! What differs between the requests that a shard's replicas answer.

use std::borrow::Cow;

use ledgerline_protocol::{
    ConflictRange, Key, KeyRange, Prefetch, Value, Version, key_after,
    messages::{
        Call,
        storage::{Get, Measure, Measurement, ReadError, Scan, Scanned},
    },
    prefix_end,
};

use super::{locations::Position, reply::Output};

/// Keeps one scan from holding up a server, or the other replies on its connection.
pub(super) const SCAN_BYTES_MAX: usize = 256 << 10;

pub(super) trait Request: Call + Clone + Send + Sync + 'static {
    /// What a replica that can serve it replies.
    type Found: Send;
    type Output: Send + 'static;

    /// Where its shard is.
    fn position(&self) -> Position<'_>;

    /// The part of it that lies in `shard`.
    fn within(&self, _shard: &KeyRange) -> Cow<'_, Self> {
        Cow::Borrowed(self)
    }

    fn unwrap(reply: Self::Reply) -> Result<Self::Found, ReadError>;

    fn finish(self, found: Self::Found, shard: &KeyRange) -> Self::Output;
}

/// A request for rows, which waits for a read version.
pub(super) trait Versioned: Request {
    fn version_mut(&mut self) -> &mut Version;

    /// Every key on which its answer may depend. `None` if it should not be read early.
    fn probe<'a>(&'a self, buffer: &'a mut Vec<u8>) -> Option<ConflictRange<'a>>;
}

impl Versioned for Get {
    fn version_mut(&mut self) -> &mut Version {
        &mut self.version
    }

    fn probe<'a>(&'a self, _: &'a mut Vec<u8>) -> Option<ConflictRange<'a>> {
        Some(ConflictRange::Key(&self.key))
    }
}

impl Versioned for Scan {
    fn version_mut(&mut self) -> &mut Version {
        &mut self.version
    }

    /// One range spans the entries and all that they can point at, since each probe costs a resolver a search.
    fn probe<'a>(&'a self, buffer: &'a mut Vec<u8>) -> Option<ConflictRange<'a>> {
        let (mut begin, mut end) = (&self.range.begin[..], &self.range.end[..]);
        if let Some(prefix) = self.prefetch.as_ref().map(Prefetch::prefix) {
            begin = begin.min(prefix);
            if end < prefix || end.starts_with(prefix) {
                *buffer = prefix_end(prefix)?;
                end = buffer;
            }
        }
        ConflictRange::between(begin, end).filter(|_| !self.is_bulk)
    }
}

/// All the rows of the first part of a range.
pub(crate) struct ScanPart {
    /// In the order of the scan.
    pub rows: Vec<(Key, Value)>,
    /// The bound at which the rest of the range begins, or in reverse, ends.
    pub reached: Key,
    /// It ends the range, or has as many rows or bytes as its reader wants.
    pub is_complete: bool,
    pub prefetched: Vec<(Key, Value)>,
}

impl Output for ScanPart {
    fn is_complete(&self) -> bool {
        self.is_complete
    }
}

impl Output for (Key, Option<Value>) {
    fn is_complete(&self) -> bool {
        true
    }
}

impl ScanPart {
    pub fn bytes(&self) -> usize {
        self.rows.iter().map(|(key, value)| key.len() + value.len()).sum()
    }
}

impl Request for Get {
    type Found = Option<Value>;
    /// The key comes back, which spares its reader a copy.
    type Output = (Key, Option<Value>);

    fn position(&self) -> Position<'_> {
        Position::At(&self.key)
    }

    fn unwrap(reply: Self::Reply) -> Result<Self::Found, ReadError> {
        reply
    }

    fn finish(self, found: Self::Found, _: &KeyRange) -> Self::Output {
        (self.key, found)
    }
}

impl Request for Scan {
    type Found = Scanned;
    type Output = ScanPart;

    fn position(&self) -> Position<'_> {
        if self.reverse {
            Position::Before(&self.range.end)
        } else {
            Position::At(&self.range.begin)
        }
    }

    fn within(&self, shard: &KeyRange) -> Cow<'_, Self> {
        let is_inside = match self.reverse {
            true => shard.begin <= self.range.begin,
            false => self.range.end <= shard.end,
        };
        if is_inside {
            return Cow::Borrowed(self);
        }
        let range = self.range.intersection(shard).expect("the shard has the scan's first key");
        Cow::Owned(Self { range, ..self.clone() })
    }

    fn unwrap(reply: Self::Reply) -> Result<Scanned, ReadError> {
        reply
    }

    fn finish(self, Scanned { found, prefetched }: Scanned, shard: &KeyRange) -> ScanPart {
        let KeyRange { begin, end } = self.range;
        let (reached, is_end) = match (found.rows.last().filter(|_| found.more), self.reverse) {
            (Some((last, _)), false) => (key_after(last), false),
            (Some((last, _)), true) => (last.clone(), false),
            (None, false) if shard.end < end => (shard.end.clone(), false),
            (None, false) => (end, true),
            (None, true) if shard.begin > begin => (shard.begin.clone(), false),
            (None, true) => (begin, true),
        };
        let prefetched = prefetched.unwrap_or_default().rows;
        let part = ScanPart { rows: found.rows, reached, is_complete: false, prefetched };
        let bytes_max = self.bytes_max as usize;
        let is_complete = is_end
            || part.rows.len() >= self.rows_max as usize
            || (bytes_max < SCAN_BYTES_MAX && part.bytes() >= bytes_max);
        ScanPart { is_complete, ..part }
    }
}

/// Of one range.
impl Request for Measure {
    type Found = Measurement;
    type Output = (KeyRange, Measurement);

    fn position(&self) -> Position<'_> {
        Position::At(&self.ranges[0].begin)
    }

    fn unwrap(mut reply: Self::Reply) -> Result<Measurement, ReadError> {
        reply.pop().ok_or(ReadError::NotHere)
    }

    fn finish(mut self, found: Measurement, _: &KeyRange) -> Self::Output {
        (self.ranges.swap_remove(0), found)
    }
}
