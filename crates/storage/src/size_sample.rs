//! How many bytes a range holds, and where to cut it, from a sample of the rows.
//!
//! A row is in the sample with a chance of its size over the *unit*, decided by its key's hash, and
//! stands for a unit or its own size, whichever is more. The engine's file sizes would not do: they
//! count every overwritten value that awaits compaction, and nothing that is still in the window.
//!
//! The sample is stored as rows above the key space, so it is written atomically with what it
//! describes. The unit doubles as data grows, which keeps the sample near the data's square root.
//! It is then *thinned* a step at a time, in key order. Keys that are yet to come keep the old unit.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;

use ledgerline_engine::{Direction, Engine, EngineError, Limit};
use ledgerline_protocol::{KEYSPACE_END, KeyRange, codec};
use rustc_hash::FxHashSet;

use super::work::Work;

/// Where the sample is stored. The unit is at the first key.
pub const STORED: Range<&[u8]> = KEYSPACE_END..b"\xff\xff\x01";
const ROW_PREFIX: &[u8] = b"\xff\xff\x00";

const UNIT_BYTES_MIN: u64 = 64;
const ROWS_MIN: u64 = 4096;
/// So many bytes of keys count as another row, or long keys would make the sample huge.
const ROW_KEY_BYTES: usize = 512;
/// The least work of one step of thinning.
const THINNING_WORK: usize = 4096;

/// Is given each change to the stored sample.
pub type Writer<'a> = &'a mut dyn FnMut(&[u8], Option<&[u8]>);

/// Where the sample of `range` is stored.
pub fn stored_for(range: &KeyRange) -> KeyRange {
    KeyRange::new([ROW_PREFIX, &range.begin].concat(), [ROW_PREFIX, &range.end].concat())
}

/// The reverse of [`stored_for`], for one bound.
pub fn key_stored_at(stored_key: &[u8]) -> &[u8] {
    &stored_key[ROW_PREFIX.len()..]
}

pub struct SizeSample {
    unit: u64,
    /// The first key that still has half that unit, while the sample is being thinned.
    unthinned: Option<Vec<u8>>,
    /// The work of adding rows since the last step of thinning, which must outrun that.
    growth: Work,
    sizes: BTreeMap<Vec<u8>, u64>,
    /// The hashes of the keys in `sizes`, which spare nearly every write a search of it.
    hashes: FxHashSet<u64>,
    /// No row in the sample is larger, which spares most writes a search of `hashes`.
    size_max: u64,
    total: u64,
    key_bytes: usize,
}

impl Default for SizeSample {
    fn default() -> Self {
        Self::new()
    }
}

impl SizeSample {
    pub fn new() -> Self {
        Self {
            unit: UNIT_BYTES_MIN,
            unthinned: None,
            growth: Work::unlimited(),
            sizes: BTreeMap::new(),
            hashes: FxHashSet::default(),
            size_max: 0,
            total: 0,
            key_bytes: 0,
        }
    }

    pub async fn read(engine: &dyn Engine) -> Result<Self, EngineError> {
        let everything = Limit { rows: usize::MAX, bytes: usize::MAX };
        let rows = engine.scan(STORED, Direction::Forward, everything).await?;
        let mut sizes = Self::new();
        rows.iter().for_each(|(key, value)| sizes.load(key, value));
        Ok(sizes)
    }

    /// Takes in the rows of [`STORED`], in order.
    pub fn load(&mut self, stored_key: &[u8], value: &[u8]) {
        let Ok(number) = value.try_into().map(u64::from_le_bytes) else { return };
        match stored_key.strip_prefix(ROW_PREFIX) {
            Some(key) => {
                if self.unthinned.is_none() && !admits(self.unit, codec::checksum(key), number) {
                    self.unthinned = Some(key.to_vec());
                }
                self.insert(key, number);
            }
            None => self.unit = number,
        }
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    /// The sampled keys of `range`, and the bytes that each stands for.
    pub fn weights(
        &self,
        range: &KeyRange,
    ) -> impl Iterator<Item = (&[u8], u64)> + Clone + use<'_> {
        let rows = self.range(&range.begin..&range.end);
        rows.map(|(key, size)| (&key[..], self.unit_at(key).max(*size)))
    }

    /// About how many rows and bytes there are in the first `bytes_max` of `range`.
    pub fn extent(&self, range: &KeyRange, bytes_max: u64) -> (u64, u64) {
        let (mut rows, mut bytes) = (0, 0);
        for (key, &size) in self.range(&range.begin..&range.end) {
            let weight = self.unit_at(key).max(size).min(bytes_max - bytes);
            (rows, bytes) = (rows + weight.div_ceil(size.max(1)), bytes + weight);
            if bytes == bytes_max {
                break;
            }
        }
        (rows, bytes)
    }

    pub fn on_put(&mut self, key: &[u8], value_bytes: Option<usize>, write: Writer) {
        let (unit, hash) = (self.unit_at(key), codec::checksum(key));
        let size = value_bytes.map_or(0, |bytes| (key.len() + bytes) as u64);
        if admits(unit, hash, size) {
            self.growth.spend_on(key.len());
            self.insert(key, size);
            write(&[ROW_PREFIX, key].concat(), Some(&size.to_le_bytes()));
        } else if admits(unit, hash, self.size_max) && self.hashes.contains(&hash) {
            self.remove(key, write);
        }
    }

    pub fn on_clear(&mut self, range: Range<&[u8]>, write: Writer) {
        self.clear_some(range, |_| true, &mut Work::unlimited(), write);
    }

    /// Removes the keys of `range` that are `cleared`. Says whether it got to the end.
    pub fn clear_some(
        &mut self,
        range: Range<&[u8]>,
        cleared: impl Fn(&[u8]) -> bool,
        work: &mut Work,
        write: Writer,
    ) -> bool {
        let mut keys = Vec::new();
        let is_done = self.range(range).filter(|(key, _)| cleared(key)).all(|(key, _)| {
            keys.push(key.clone());
            work.spend_on(3 * key.len());
            !work.is_spent()
        });
        keys.iter().for_each(|key| self.remove(key, write));
        is_done
    }

    /// Doubles the unit if the sample has outgrown it, and takes a step of thinning, which counts
    /// towards `total_work`.
    pub fn thin(&mut self, total_work: &mut Work, write: Writer) {
        let growth = std::mem::replace(&mut self.growth, Work::unlimited());
        let rows = self.sizes.len().max(self.key_bytes / ROW_KEY_BYTES) as u64;
        if self.unthinned.is_none() && rows > ROWS_MIN + self.unit / 8 {
            (self.unit, self.unthinned) = (2 * self.unit, Some(Vec::new()));
            write(STORED.start, Some(&self.unit.to_le_bytes()));
        }
        let Some(from) = self.unthinned.take() else { return };
        let mut work = Work::up_to(THINNING_WORK + 2 * growth.spent());
        let mut rejected = Vec::new();
        for (key, &size) in self.sizes.range(from..) {
            if work.is_spent() {
                self.unthinned = Some(key.clone());
                break;
            }
            work.spend_on(key.len());
            self.total += self.unit.max(size) - (self.unit / 2).max(size);
            if !admits(self.unit, codec::checksum(key), size) {
                rejected.push(key.clone());
            }
        }
        rejected.iter().for_each(|key| self.remove(key, write));
        total_work.spend(work.spent());
    }

    fn unit_at(&self, key: &[u8]) -> u64 {
        let is_unthinned = self.unthinned.as_deref().is_some_and(|first| first <= key);
        if is_unthinned { self.unit / 2 } else { self.unit }
    }

    fn range(
        &self,
        range: Range<&[u8]>,
    ) -> impl Iterator<Item = (&Vec<u8>, &u64)> + Clone + use<'_> {
        self.sizes.range::<[u8], _>((Included(range.start), Excluded(range.end.max(range.start))))
    }

    fn insert(&mut self, key: &[u8], size: u64) {
        let unit = self.unit_at(key);
        self.total += unit.max(size);
        self.size_max = self.size_max.max(size);
        match self.sizes.insert(key.to_vec(), size) {
            Some(old) => self.total -= unit.max(old),
            None => self.key_bytes += key.len(),
        }
        self.hashes.insert(codec::checksum(key));
    }

    fn remove(&mut self, key: &[u8], write: Writer) {
        if let Some(size) = self.sizes.remove(key) {
            self.total -= self.unit_at(key).max(size);
            self.key_bytes -= key.len();
            self.hashes.remove(&codec::checksum(key));
            write(&[ROW_PREFIX, key].concat(), None);
        }
    }
}

fn admits(unit: u64, hash: u64, size: u64) -> bool {
    (u128::from(hash) * u128::from(unit)) >> 64 < u128::from(size)
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    fn sum_of_weights(sample: &SizeSample) -> u64 {
        sample.weights(&KeyRange::ALL).map(|(_, bytes)| bytes).sum()
    }

    /// Half a terabyte has a quarter of a million rows in its sample.
    #[test]
    fn a_large_sample_is_thinned_in_short_steps_and_is_right_between_them() {
        let (stored, writes) = (RefCell::new(BTreeMap::new()), RefCell::new(0));
        let write: Writer = &mut |key, value| {
            *writes.borrow_mut() += 1;
            match value {
                Some(value) => _ = stored.borrow_mut().insert(key.to_vec(), value.to_vec()),
                None => _ = stored.borrow_mut().remove(key),
            }
        };
        let (mut sample, mut restarts) = (SizeSample::new(), 0);
        for count in 1..=6_000_000u64 {
            sample.on_put(&(count.reverse_bits() >> 1).to_be_bytes(), Some(99_992), write);
            writes.take();
            sample.thin(&mut Work::unlimited(), write);
            let removed = writes.take();
            assert!(removed <= 5_000, "{removed} rows were removed in one step");
            if removed > 1_000 && count > 5_000_000 && count % 8 == 0 {
                (sample, restarts) = (SizeSample::new(), restarts + 1);
                stored.borrow().iter().for_each(|(key, value)| sample.load(key, value));
                assert_eq!(sum_of_weights(&sample), sample.total());
                assert!(sample.total().abs_diff(count * 100_000) < count * 1_000);
            }
        }
        assert!(restarts > 0 && sample.sizes.len() < 200_000);
        assert_eq!(sum_of_weights(&sample), sample.total());
    }

    #[test]
    fn thinning_outruns_a_load_in_key_order() {
        let (mut sample, write): (_, Writer) = (SizeSample::new(), &mut |_, _| {});
        for key in 0..2_000_000u32 {
            sample.on_put(&key.to_be_bytes(), Some(96), write);
            if key % 20_000 == 0 {
                sample.thin(&mut Work::unlimited(), write);
            }
        }
        assert!(sample.sizes.len() < 20_000, "{} rows", sample.sizes.len());
    }

    #[test]
    fn follows_live_bytes_through_overwrites_clears_and_a_restart() {
        let mut stored = BTreeMap::new();
        let write: Writer = &mut |key, value| match value {
            Some(value) => _ = stored.insert(key.to_vec(), value.to_vec()),
            None => _ = stored.remove(key),
        };
        let mut sample = SizeSample::new();
        for size in [900, 96] {
            for key in 0..100_000u32 {
                sample.on_put(&key.to_be_bytes(), Some(size), write);
                sample.thin(&mut Work::unlimited(), write);
            }
        }
        sample.on_clear(&[]..&20_000u32.to_be_bytes(), write);
        assert!(sample.total().abs_diff(8_000_000) < 1_200_000, "{}", sample.total());

        let mut restarted = SizeSample::new();
        stored.iter().for_each(|(key, value)| restarted.load(key, value));
        assert_eq!(restarted.total(), sample.total());
    }
}
