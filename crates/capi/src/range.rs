//! The arguments of a range read, and what streaming modes mean.

use std::ffi::c_int;

use ledgerline_client::{Key, KeyRange, KeySelector, Scan, Value};

use crate::{
    answer::Answer,
    error::{Code, Result},
};

const ITERATOR: c_int = -1;
const EXACT: c_int = 0;
const BULK_BYTES: usize = 1 << 20;

#[cfg_attr(not(test), allow(dead_code, reason = "the words are for the header"))]
pub struct StreamingMode {
    pub name: &'static str,
    pub number: c_int,
    batch_bytes: usize,
    pub description: &'static str,
}

pub const STREAMING_MODES: [StreamingMode; 7] = {
    const fn mode(
        name: &'static str,
        number: c_int,
        batch_bytes: usize,
        description: &'static str,
    ) -> StreamingMode {
        StreamingMode { name, number, batch_bytes, description }
    }
    [
        mode("WANT_ALL", -2, BULK_BYTES, "For a range that will be read to its end."),
        mode("ITERATOR", ITERATOR, 4096, "Batches that start small and double."),
        mode("EXACT", EXACT, usize::MAX, "One batch, up to the limit, which must be given."),
        mode("SMALL", 1, 256, "Batches of 256 bytes."),
        mode("MEDIUM", 2, 1000, "Batches of 1,000 bytes."),
        mode("LARGE", 3, 4096, "Batches of 4 KiB."),
        mode("SERIAL", 4, BULK_BYTES, "Batches of 1 MiB."),
    ]
};

#[derive(Clone)]
pub struct RangeRead {
    pub begin: KeySelector,
    pub end: KeySelector,
    pub limits: Limits,
    pub reverse: bool,
}

/// A batch's limits, with `usize::MAX` for none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub rows: usize,
    pub bytes: usize,
}

impl Limits {
    /// In C, a limit of zero is no limit. `iteration` counts an iterator's batches from 1.
    pub fn new(rows: c_int, bytes: c_int, mode: c_int, iteration: c_int) -> Result<Self> {
        let limit = |limit| match limit {
            -1 | 0 => Ok(usize::MAX),
            _ => usize::try_from(limit).map_err(|_| Code::INVALID_LIMITS),
        };
        let (rows, bytes) = (limit(rows)?, limit(bytes)?);
        let row =
            STREAMING_MODES.iter().find(|row| row.number == mode).ok_or(Code::INVALID_CALL)?;
        let batch_bytes = match mode {
            EXACT if rows.min(bytes) == usize::MAX => return Err(Code::EXACT_WITHOUT_LIMITS),
            ITERATOR if iteration < 1 => return Err(Code::INVALID_CALL),
            ITERATOR => row.batch_bytes << (iteration - 1).min(5),
            _ => row.batch_bytes,
        };
        Ok(Self { rows, bytes: bytes.min(batch_bytes) })
    }
}

impl RangeRead {
    pub fn into_scan(self) -> Scan {
        let scan = Scan::between(self.begin, self.end);
        let scan = scan.limit(self.limits.rows).bytes_target(self.limits.bytes);
        if self.reverse { scan.reverse() } else { scan }
    }

    /// Leaves only the rows that come after `key`.
    pub fn go_past(&mut self, key: &Key) {
        let bound = if self.reverse { &mut self.end } else { &mut self.begin };
        *bound = KeySelector { key: key.clone(), or_equal: !self.reverse, offset: 1 };
    }

    /// The range that it reads, if neither selector has an offset.
    pub fn between_pivots(&self) -> KeyRange {
        KeyRange::new(self.begin.pivot(), self.end.pivot())
    }

    /// How many rows [`Self::answer_from`] needs, from the last one that is not after the begin key.
    pub fn rows_needed(&self) -> usize {
        match (self.reverse, self.begin.offset, self.end.offset) {
            // The first may be left out, and one more tells that there are more.
            (false, 1, 1) => self.limits.rows.saturating_add(2),
            _ => usize::MAX,
        }
    }

    /// Answers the read from `rows`, which are sorted, instead of from the cluster.
    pub fn answer_from(&self, mut rows: Vec<(Key, Value)>) -> Answer {
        let position = |selector: &KeySelector| {
            let before =
                |key: &Key| *key < selector.key || (selector.or_equal && *key == selector.key);
            let first_after = rows.partition_point(|(key, _)| before(key));
            first_after.saturating_add_signed(selector.offset as isize - 1)
        };
        let (begin, end) = (position(&self.begin), position(&self.end));
        rows.truncate(end);
        rows.drain(..begin.min(rows.len()));
        if self.reverse {
            rows.reverse();
        }
        let more = rows.len() > self.limits.rows;
        rows.truncate(self.limits.rows);
        Answer::rows(rows, more)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_smaller_of_the_target_and_the_modes_batch_applies() {
        let bytes =
            |target, mode, iteration| Limits::new(0, target, mode, iteration).map(|l| l.bytes);
        assert_eq!(bytes(0, 1, 0), Ok(256));
        assert_eq!(bytes(100, 1, 0), Ok(100));
        assert_eq!(bytes(0, ITERATOR, 2), Ok(8192));
        assert_eq!(bytes(0, ITERATOR, c_int::MAX), Ok(131_072));
        assert_eq!(bytes(0, ITERATOR, 0), Err(Code::INVALID_CALL));
        assert_eq!(bytes(0, EXACT, 0), Err(Code::EXACT_WITHOUT_LIMITS));
        assert_eq!(bytes(-2, 1, 0), Err(Code::INVALID_LIMITS));
    }
}
