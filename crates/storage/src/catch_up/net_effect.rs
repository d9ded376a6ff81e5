//! What a stretch of the commit stream does to some keys, in bounded memory.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use ledgerline_engine::SimpleBatch;
use ledgerline_protocol::{KEYSPACE_END, Key, KeyRange, Mutation, MutationKind, Version, atomic};
use ledgerline_runtime::yield_now;

use crate::range_map::{RangeMap, RangeSet};
use crate::size_sample::{SizeSample, Writer};

const ROW_OVERHEAD_BYTES: usize = 96;
/// More than a range takes, since inserting one moves those after it.
const RANGE_OVERHEAD_BYTES: usize = 1024;
const ROWS_IN_A_STEP: usize = 1024;

pub struct NetEffect {
    /// The keys that it has had every mutation of, with the versions of their snapshots on disk.
    area: RangeMap<Version>,
    /// It has given up the keys from here on, for want of memory.
    end: Key,
    clears: RangeSet,
    /// Newer than `clears`.
    rows: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// No less than it takes.
    bytes: usize,
    bytes_max: usize,
}

impl NetEffect {
    pub fn new(area: RangeMap<Version>, bytes_max: usize) -> Self {
        let (end, clears, rows) =
            (Key::from_static(KEYSPACE_END), RangeSet::default(), BTreeMap::new());
        Self { area, end, clears, rows, bytes: 0, bytes_max }
    }

    pub fn area(&self) -> &RangeMap<Version> {
        &self.area
    }

    /// The keys that it has had no memory for.
    pub fn given_up(&self) -> KeyRange {
        KeyRange::new(self.end.clone(), KEYSPACE_END)
    }

    /// Whether `mutation` needs its key's value on disk.
    pub fn lacks_base(&self, Mutation { kind, key, .. }: Mutation, version: Version) -> bool {
        !matches!(kind, MutationKind::Set | MutationKind::Clear | MutationKind::ClearRange)
            && self.is_new(key, version)
            && !self.rows.contains_key(key)
            && self.clears.get(key).is_none()
    }

    /// A snapshot has the mutations up to its own version already.
    fn is_new(&self, key: &[u8], version: Version) -> bool {
        self.area.get(key).is_some_and(|snapshot| snapshot < version)
    }

    /// `base` is the value on disk, if it [lacks that](Self::lacks_base).
    pub fn apply(&mut self, mutation: Mutation, version: Version, base: Option<&[u8]>) {
        let Mutation { kind, key, operand } = mutation;
        if kind == MutationKind::ClearRange {
            for (held, _) in self.area.overlapping(key, operand).iter().filter(|it| it.1 < version)
            {
                let (begin, end) = (key.max(&held.begin).to_vec(), operand.min(&held.end).to_vec());
                let keys = (Included(begin.clone()), Excluded(end.clone()));
                self.rows.extract_if(keys, |_, _| true).for_each(drop);
                let part = KeyRange::new(begin, end);
                self.bytes += range_bytes(&part);
                self.clears.insert(part, ());
            }
        } else if self.is_new(key, version) {
            let value = match kind {
                MutationKind::Set => Some(operand.to_vec()),
                MutationKind::Clear => None,
                _ => {
                    atomic::apply(kind, self.rows.get(key).map_or(base, Option::as_deref), operand)
                }
            };
            self.bytes += row_bytes(key, &value);
            self.bytes -= self.rows.insert(key.into(), value).map_or(0, |old| row_bytes(key, &old));
        }
        if self.bytes > self.bytes_max {
            self.shrink();
        }
    }

    /// Gives up the upper keys. It leaves a quarter of its memory free, so that counting is rare.
    fn shrink(&mut self) {
        loop {
            let rows_bytes =
                self.rows.iter().map(|(key, value)| row_bytes(key, value)).sum::<usize>();
            self.bytes = rows_bytes + self.clears.ranges().map(range_bytes).sum::<usize>();
            let (rows, ranges) = (self.rows.len(), self.clears.entries());
            self.end = match 2 * rows_bytes > self.bytes {
                _ if self.bytes <= self.bytes_max / 4 * 3 => return,
                true if rows > 1 => {
                    self.rows.keys().nth(rows * 2 / 3).expect("it is one").clone().into()
                }
                false if ranges.len() > 1 => ranges[ranges.len() * 2 / 3].0.begin.clone(),
                _ => return,
            };
            self.rows.split_off(&self.end[..]);
            self.clears.remove(&self.given_up());
            self.area.remove(&self.given_up());
        }
    }

    /// Leaves `range` out. The batch may still have changes there.
    pub fn exclude(&mut self, range: &KeyRange) {
        self.area.remove(range);
    }

    /// The changes, with those that they make to `sizes`, which is the sample on disk.
    pub async fn into_batch(self, sizes: &mut SizeSample) -> SimpleBatch {
        let mut samples = BTreeMap::new();
        let write: Writer =
            &mut |key, value| _ = samples.insert(key.to_vec(), value.map(Vec::from));
        let clears =
            Vec::from_iter(self.clears.ranges().map(|it| it.begin.to_vec()..it.end.to_vec()));
        clears.iter().for_each(|it| sizes.on_clear(&it.start..&it.end, write));
        for (index, (key, value)) in self.rows.iter().enumerate() {
            sizes.on_put(key, value.as_ref().map(Vec::len), write);
            if index % ROWS_IN_A_STEP == 0 {
                yield_now().await;
            }
        }
        let mut rows = self.rows;
        rows.extend(samples);
        SimpleBatch { clears, rows }
    }
}

fn row_bytes(key: &[u8], value: &Option<Vec<u8>>) -> usize {
    key.len() + value.as_ref().map_or(0, Vec::len) + ROW_OVERHEAD_BYTES
}

fn range_bytes(range: &KeyRange) -> usize {
    range.begin.len() + range.end.len() + RANGE_OVERHEAD_BYTES
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::MutationKind::{Add, Clear, ClearRange, CompareAndClear, Set};
    use proptest::prelude::*;

    use super::*;

    const KEYS: u8 = 16;

    proptest! {
        /// Each key is 1 on disk, as of its own snapshot.
        #[test]
        fn the_disk_and_the_net_effect_give_the_last_version(
            snapshots in prop::collection::vec(prop::option::weighted(0.9, 0..4u64), KEYS as usize),
            stream in prop::collection::vec((0..5usize, 0..KEYS, 0..5u8), 0..40),
            bytes_max in 0..6000usize,
        ) {
            let mut area = RangeMap::default();
            for (key, at) in (0..).zip(&snapshots) {
                at.inspect(|at| area.insert(KeyRange::new(vec![key], vec![key + 1]), Version(*at)));
            }
            let (mut effect, mut model) = (NetEffect::new(area, bytes_max), vec![Some(vec![1]); KEYS as usize]);
            for (version, (kind, key, length)) in (1..).zip(stream) {
                let kind = [Set, Add, CompareAndClear, Clear, ClearRange][kind];
                let end = KEYS.min(key + if kind == ClearRange { length } else { 1 });
                let operand = [if kind == ClearRange { end } else { length }];
                let mutation = Mutation { kind, key: &[key], operand: &operand };
                let base = effect.lacks_base(mutation, Version(version)).then_some(&[1][..]);
                effect.apply(mutation, Version(version), base);
                for key in (key..end).map(usize::from).filter(|it| snapshots[*it] < Some(version)) {
                    model[key] = match kind {
                        Set => Some(operand.into()),
                        Clear | ClearRange => None,
                        _ => atomic::apply(kind, model[key].as_deref(), &operand),
                    };
                }
            }
            for key in 0..KEYS {
                let is_known = snapshots[key as usize].is_some() && !effect.given_up().contains(&[key]);
                prop_assert_eq!(effect.area.get(&[key]).is_some(), is_known);
                let older = effect.clears.get(&[key]).is_none().then(|| vec![1]);
                let value = effect.rows.get(&[key][..]).unwrap_or(&older);
                prop_assert!(!is_known || *value == model[key as usize]);
            }
        }
    }
}
