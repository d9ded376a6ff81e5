//! Atomic operations that wait for a value which the disk refuses to read.
//!
//! Without its base, an operation has no known result. Dropping the key could lose its last copy, and
//! stopping the stream would stop every other key. So the key is *deferred*: its old value stays in the
//! engine, and its operations are stored in order, as rows above the key space. Like the size sample,
//! those go through the window, so they take no memory of their own and are durable with the position.
//!
//! - While a key is deferred, the window has nothing of it. Its value is the engine's, with all its
//!   operations applied.
//! - A set or a clear ends that. So does a value that has been recovered: it is written like a set, at
//!   the start of the next entry.
//! - The key is not read at any version before that write.
//!
//! Only a quarantined store defers keys, and it takes in no copies. It never drops a deferred key.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;
use std::sync::Arc;

use ledgerline_protocol::{MutationKind, Version};
use ledgerline_runtime::probe;

use super::Store;
use crate::manifest::{DeferredKeys, Operations};
use crate::window::{LATEST, Window};
use crate::work::Work;

const ROW_PREFIX: &[u8] = b"\xff\xff\x01";
/// What a key takes in memory beyond its own bytes.
const KEY_OVERHEAD_BYTES: usize = 128;
/// The share of the window's budget that recovered values may take until the next entry.
const RECOVERED_BUDGET_DIVISOR: usize = 8;

impl Operations {
    pub fn row_key(self, index: u64) -> Vec<u8> {
        [ROW_PREFIX, &self.id.to_be_bytes(), &index.to_be_bytes()].concat()
    }

    pub fn encode_row(kind: MutationKind, operand: &[u8]) -> Vec<u8> {
        [&[kind as u8], operand].concat()
    }

    pub fn decode_row(row: &[u8]) -> Option<(MutationKind, &[u8])> {
        let (kind, operand) = row.split_first()?;
        Some((MutationKind::from_byte(*kind)?, operand))
    }
}

#[derive(Default)]
pub struct Deferred {
    keys: Arc<DeferredKeys>,
    listed_bytes: usize,
    next_id: u64,
    /// The keys that were deferred until lately, with the version from which they can be read.
    ended: BTreeMap<Vec<u8>, Version>,
    /// The present values of some of `keys`.
    recovered: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    recovered_bytes: usize,
}

impl Deferred {
    pub fn new(keys: Arc<DeferredKeys>) -> Self {
        let listed_bytes = keys.keys().map(|key| key.len() + KEY_OVERHEAD_BYTES).sum();
        let next_id = keys.values().map(|it| it.id + 1).max().unwrap_or(0);
        Self { keys, listed_bytes, next_id, ..Self::default() }
    }

    pub fn keys(&self) -> &DeferredKeys {
        &self.keys
    }

    /// For a manifest. Many segments may wait for a failing disk, and share one list.
    pub(super) fn list(&self) -> Arc<DeferredKeys> {
        self.keys.clone()
    }

    /// Whether the window and the engine would give a wrong value for `key` at `version`.
    pub fn hides_key(&self, key: &[u8], version: Version) -> bool {
        self.keys.contains_key(key) || self.ended.get(key).is_some_and(|end| version < *end)
    }

    /// Likewise for any key of `range`.
    pub fn hides_part_of(&self, range: Range<&[u8]>, version: Version) -> bool {
        within(&self.keys, range.clone()).next().is_some()
            || within(&self.ended, range).any(|(_, end)| version < *end)
    }

    pub(super) fn forget_up_to(&mut self, oldest: Version) {
        self.ended.retain(|_, end| *end > oldest);
    }

    /// Stores the operation if `key` is deferred, and says whether it is.
    pub(super) fn push(
        &mut self,
        key: &[u8],
        (kind, operand): (MutationKind, &[u8]),
        version: Version,
        window: &mut Window,
    ) -> bool {
        if !self.keys.contains_key(key) {
            return false;
        }
        let operations = Arc::make_mut(&mut self.keys).get_mut(key).expect("it is there");
        let row = Operations::encode_row(kind, operand);
        window.put(&operations.row_key(operations.count), Some(&row), version);
        operations.count += 1;
        true
    }

    /// The window has been given the value or absence of `key` at `version`.
    pub(super) fn on_write(&mut self, key: &[u8], version: Version, window: &mut Window) {
        let Some(&operations) = self.keys.get(key) else { return };
        Arc::make_mut(&mut self.keys).remove(key);
        self.listed_bytes -= key.len() + KEY_OVERHEAD_BYTES;
        self.recovered.remove(key);
        self.ended.insert(key.to_vec(), version);
        if operations.count > 0 {
            let (first, end) = (operations.row_key(0), operations.row_key(operations.count));
            window.delete_keys(&first..&end, version, &mut Work::unlimited());
            window.hide_older(&first..&end, version, &mut Work::unlimited());
        }
    }

    /// Likewise for the keys of `range` that are `cleared`.
    pub(super) fn on_clear(
        &mut self,
        range: Range<&[u8]>,
        cleared: impl Fn(&[u8]) -> bool,
        version: Version,
        window: &mut Window,
    ) {
        let keys = within(&self.keys, range).map(|(key, _)| key).filter(|key| cleared(key));
        for key in Vec::from_iter(keys.cloned()) {
            self.on_write(&key, version, window);
        }
    }
}

fn within<'m, V>(
    map: &'m BTreeMap<Vec<u8>, V>,
    range: Range<&[u8]>,
) -> impl Iterator<Item = (&'m Vec<u8>, &'m V)> + use<'m, V> {
    let bounds = || (Included(range.start), Excluded(range.end.max(range.start)));
    (!map.is_empty()).then(|| map.range::<[u8], _>(bounds())).into_iter().flatten()
}

impl Store {
    /// Defers a key whose base is wanted, unless the deferred keys take `listed_bytes_max` already.
    pub fn defer(&mut self, key: &[u8], listed_bytes_max: usize) -> bool {
        assert!(self.window.get(key, LATEST).is_none(), "deferring a key that the window has");
        assert!(self.transfers.is_empty(), "deferring a key in a store that takes copies");
        let Deferred { keys, listed_bytes, next_id, .. } = &mut self.deferred;
        if *listed_bytes >= listed_bytes_max {
            return false;
        }
        let earlier =
            Arc::make_mut(keys).insert(key.to_vec(), Operations { id: *next_id, count: 0 });
        assert_eq!(earlier, None, "deferring a key twice");
        *next_id += 1;
        *listed_bytes += key.len() + KEY_OVERHEAD_BYTES;
        true
    }

    /// Offers the value that `key` has after `operations`. It is taken only if those are all there are.
    pub fn recover(&mut self, key: &[u8], operations: Operations, value: Option<Vec<u8>>) {
        if !self.is_mid_entry()
            && self.deferred.keys.get(key) == Some(&operations)
            && self.deferred.recovered_bytes <= self.budget_bytes / RECOVERED_BUDGET_DIVISOR
        {
            self.deferred.recovered_bytes += value.as_ref().map_or(0, Vec::len);
            self.deferred.recovered.insert(key.to_vec(), value);
        }
    }

    /// Call this before the first mutation of the entry at `version`.
    pub(super) fn write_recovered(&mut self, version: Version) {
        self.deferred.recovered_bytes = 0;
        while let Some((key, value)) = self.deferred.recovered.pop_first() {
            // A key that has had this entry already must stay out of the reach of its range clears.
            if self.held.get(&key).is_some_and(|snapshot| snapshot < version) {
                probe("storage: recovered a deferred key");
                self.window.put(&key, value.as_deref(), version);
                self.note_write(&key, value.map(|value| value.len()), version);
            }
        }
    }
}
