//! Other ways to keep the history, for comparison. All give the same verdicts.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound::{Excluded, Included, Unbounded},
};

use ledgerline_protocol::{
    ConflictRange, Version,
    limits::WINDOW_VERSIONS,
    messages::resolver::{Footprint, Verdict},
};

pub trait Rival {
    fn written_after(&self, range: ConflictRange<'_>, version: Version) -> bool;
    fn record(&mut self, range: ConflictRange<'_>, version: Version);
    fn end_batch(&mut self, floor: Version);

    fn check(&mut self, version: Version, batch: &[Footprint]) -> Vec<Verdict> {
        let judge = |transaction: &Footprint| {
            let seen = transaction.read_version.unwrap();
            if transaction.reads.iter().any(|read| self.written_after(read, seen)) {
                return Verdict::TooOld;
            }
            transaction.writes.iter().for_each(|write| self.record(write, version));
            Verdict::Pass
        };
        let verdicts = batch.iter().map(judge).collect();
        self.end_batch(version.minus(WINDOW_VERSIONS));
        verdicts
    }
}

/// Two B-trees: single keys, and the boundaries of spans.
#[derive(Default)]
struct Trees {
    keys: BTreeMap<Box<[u8]>, Version>,
    /// The version from each boundary to the next.
    spans: BTreeMap<Box<[u8]>, Version>,
}

impl Trees {
    fn span_version_at(&self, key: &[u8]) -> Version {
        let before = self.spans.range::<[u8], _>((Unbounded, Included(key))).next_back();
        before.map_or(Version(0), |(_, version)| *version)
    }

    fn written_after(&self, range: ConflictRange<'_>, version: Version) -> bool {
        self.span_version_at(range.begin()) > version
            || match range {
                ConflictRange::Key(key) => self.keys.get(key).is_some_and(|at| *at > version),
                ConflictRange::Span { begin, end } => [&self.keys, &self.spans]
                    .iter()
                    .flat_map(|tree| tree.range::<[u8], _>((Included(begin), Excluded(end))))
                    .any(|(_, at)| *at > version),
            }
    }

    fn record(&mut self, range: ConflictRange<'_>, version: Version) {
        match range {
            ConflictRange::Key(key) => _ = self.keys.insert(key.into(), version),
            ConflictRange::Span { begin, end } => {
                let after = self.span_version_at(end);
                self.spans.extract_if(Box::from(begin)..Box::from(end), |_, _| true).count();
                self.spans.insert(begin.into(), version);
                self.spans.insert(end.into(), after);
            }
        }
    }
}

/// One ordered map of everything, swept a little after each batch. FoundationDB's shape.
#[derive(Default)]
pub struct IntervalMap {
    trees: Trees,
    brooms: [Box<[u8]>; 2],
    recorded: [usize; 2],
}

impl Rival for IntervalMap {
    fn written_after(&self, range: ConflictRange<'_>, version: Version) -> bool {
        self.trees.written_after(range, version)
    }

    fn record(&mut self, range: ConflictRange<'_>, version: Version) {
        self.recorded[usize::from(matches!(range, ConflictRange::Span { .. }))] += 1;
        self.trees.record(range, version);
    }

    fn end_batch(&mut self, floor: Version) {
        for (kind, tree) in [&mut self.trees.keys, &mut self.trees.spans].into_iter().enumerate() {
            let steps = std::mem::take(&mut self.recorded[kind]) * 3 * (kind + 1);
            let from = std::mem::take(&mut self.brooms[kind]);
            let to = tree.range(from.clone()..).nth(steps).map(|(key, _)| key.clone());
            self.brooms[kind] = to.clone().unwrap_or_default();
            let mut after_old = false;
            let swept = (Included(from), to.map_or(Unbounded, Excluded));
            tree.extract_if(swept, |_, at| {
                let old = *at <= floor;
                (std::mem::replace(&mut after_old, old) || kind == 0) && old
            })
            .count();
        }
    }
}

/// A small ordered map for each slice of time, which stays in the cache while it is written, is
/// dropped whole, and is skipped by every read that is newer.
#[derive(Default)]
pub struct SortedRuns {
    runs: VecDeque<(Version, Trees)>,
}

impl Rival for SortedRuns {
    fn written_after(&self, range: ConflictRange<'_>, version: Version) -> bool {
        let mut unseen = self.runs.iter().rev().take_while(|(newest, _)| *newest > version);
        unseen.any(|(_, run)| run.written_after(range, version))
    }

    fn record(&mut self, range: ConflictRange<'_>, version: Version) {
        if self.runs.back().is_none_or(|(_, run)| run.keys.len() + run.spans.len() > 65_536) {
            self.runs.push_back(Default::default());
        }
        let (newest, run) = self.runs.back_mut().unwrap();
        *newest = version;
        run.record(range, version);
    }

    fn end_batch(&mut self, floor: Version) {
        self.runs.pop_front_if(|(newest, _)| *newest <= floor);
    }
}
