//! Containers for rows on their way out of and into an engine.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use crate::{Batch, Change, Limit};

/// The result of a scan, packed into one buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    data: Vec<u8>,
    /// Where each row's key and value end in `data`.
    ends: Vec<(usize, usize)>,
    limited: bool,
}

impl Rows {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&[u8], &[u8])> {
        let mut start = 0;
        self.ends.iter().map(move |&(key_end, value_end)| {
            let row = (&self.data[start..key_end], &self.data[key_end..value_end]);
            start = value_end;
            row
        })
    }

    /// All the keys and values, one after another.
    pub fn data(&self) -> &[u8] {
        &self.data
    }

    pub fn last_key(&self) -> Option<&[u8]> {
        let ((key_end, _), before) = self.ends.split_last()?;
        Some(&self.data[before.last().map_or(0, |(_, value_end)| *value_end)..*key_end])
    }

    /// Whether the scan stopped at its limit, so that the range may hold more.
    pub fn is_limited(&self) -> bool {
        self.limited
    }

    /// What is left of `limit` after these rows.
    pub fn rest_of(&self, limit: Limit) -> Limit {
        Limit {
            rows: limit.rows.saturating_sub(self.ends.len()),
            bytes: limit.bytes.saturating_sub(self.data.len()),
        }
    }

    pub fn clear(&mut self) {
        self.data.clear();
        self.ends.clear();
        self.limited = false;
    }

    /// Adds a row, and says whether `limit` allows another.
    #[inline]
    pub fn push(&mut self, key: &[u8], value: &[u8], limit: Limit) -> ControlFlow<()> {
        self.data.extend_from_slice(key);
        let key_end = self.data.len();
        self.data.extend_from_slice(value);
        self.end_row(key_end, limit)
    }

    /// Like [`Self::push`], with a value of zeros that [`Self::value_mut`] can fill in later.
    pub fn push_blank(&mut self, key: &[u8], value_bytes: usize, limit: Limit) -> ControlFlow<()> {
        self.data.extend_from_slice(key);
        let key_end = self.data.len();
        self.data.resize(key_end + value_bytes, 0);
        self.end_row(key_end, limit)
    }

    pub fn value_mut(&mut self, index: usize) -> &mut [u8] {
        let (key_end, value_end) = self.ends[index];
        &mut self.data[key_end..value_end]
    }

    #[inline]
    fn end_row(&mut self, key_end: usize, limit: Limit) -> ControlFlow<()> {
        self.ends.push((key_end, self.data.len()));
        self.limited = self.ends.len() >= limit.rows || self.data.len() >= limit.bytes;
        if self.limited { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

/// A [`Batch`] for owners that have no structure of their own to share.
#[derive(Clone, Debug, Default)]
pub struct SimpleBatch {
    pub clears: Vec<Range<Vec<u8>>>,
    pub rows: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
}

impl Batch for SimpleBatch {
    fn bytes(&self) -> usize {
        self.rows.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Vec::len)).sum()
    }

    fn clears(&self) -> Box<dyn Iterator<Item = Range<&[u8]>> + '_> {
        Box::new(self.clears.iter().map(|range| &range.start[..]..&range.end[..]))
    }

    fn rows(&self) -> Box<dyn Iterator<Item = Change<'_>> + '_> {
        Box::new(self.rows.iter().map(|(key, value)| (&key[..], value.as_deref())))
    }
}
