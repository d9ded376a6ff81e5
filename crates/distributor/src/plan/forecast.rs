//! Cuts and spreads the shards that a restore is about to fill, while they are still empty.
//!
//! Otherwise one team would take all the first rows, and have to pass them on. A restore's *forecast*
//! says how many bytes each of its key ranges will have. A shard counts as at least as large as the
//! forecast ranges that it covers, and ordinary splitting and balancing do the rest.

use std::collections::BTreeMap;

use ledgerline_protocol::{Key, KeyRange};

use super::Planner;

/// Each range's end and bytes, by its first key.
#[derive(Default)]
pub struct Forecast(BTreeMap<Key, (Key, u64)>);

impl Forecast {
    pub fn bytes(&self, shard: &KeyRange) -> u64 {
        self.covered_by(shard).map(|(_, (_, bytes))| bytes).sum()
    }

    /// Where to cut `shard` into pieces of about `piece_bytes`.
    pub fn cuts(&self, shard: &KeyRange, piece_bytes: u64) -> Vec<Key> {
        let (mut cuts, mut taken) = (Vec::new(), 0);
        for (begin, (_, bytes)) in self.covered_by(shard) {
            if taken > 0 && taken + bytes / 2 > piece_bytes {
                cuts.push(begin.clone());
                taken = 0;
            }
            taken += bytes;
        }
        cuts
    }

    fn covered_by(&self, shard: &KeyRange) -> impl Iterator<Item = (&Key, &(Key, u64))> {
        self.0.range::<Key, _>(&shard.begin..).take_while(|(_, (end, _))| *end <= shard.end)
    }
}

impl Planner {
    /// Replaces the forecast with these disjoint ranges, and the bytes that each will have.
    pub fn on_forecast(&mut self, ranges: Vec<(KeyRange, u64)>) {
        let entries = ranges.into_iter().map(|(range, bytes)| (range.begin, (range.end, bytes)));
        self.forecast = Forecast(entries.collect());
    }
}
