//! A forward scan of a paged-out partition, which merges its layer and runs a row at a time.
//!
//! Most scans want a few rows, so a run's leaf is read only when the scan comes to it, and what a newer clear hides
//! is skipped unread. A scan that goes on reads ever more leaves at once.

use std::collections::VecDeque;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use super::layer::{KeyRange, Layer};
use super::leaf::{Entry, Floor, Position};
use super::records::{Attempt, Reach, Records};
use super::run::{self, Directory};

const LEAVES_AT_ONCE_MAX: usize = 256;
/// From a cache, reading ahead saves no wait. So a scan there does that only once it has had so many leaves.
const SINGLE_LEAVES_MAX: usize = 8;

/// `directories` are those of all runs, oldest first. The rows that were visited before a miss were right.
pub fn scan(
    (layer, directories): (&Layer, &[Arc<[u8]>]),
    range: Range<&[u8]>,
    (records, reach): (&Records, Reach),
    visit: &mut impl FnMut(&[u8], Entry) -> ControlFlow<()>,
) -> Attempt<ControlFlow<()>> {
    let scope = Scope { records, reach, end: range.end };
    let runs = directories.iter().rev().map(|it| Source::of_run(Directory::new(it), range.start));
    let mut sources =
        Vec::from_iter([Source::of_layer(layer, range.start)].into_iter().chain(runs));
    sources.iter_mut().try_for_each(|source| source.seek(range.start, scope))?;
    let (mut key, mut bound) = (Vec::new(), Vec::new());
    loop {
        // Of equal keys, this takes the newest.
        let keys = sources.iter().enumerate().filter_map(|(age, it)| Some((it.row.key()?, age)));
        let Some((least, age)) = keys.min().filter(|(key, _)| *key < range.end) else {
            return Ok(ControlFlow::Continue(()));
        };
        least.clone_into(&mut key);
        let (newer, [source, older @ ..]) = sources.split_at_mut(age) else { unreachable!() };
        // Up to here, nothing but `source` has a say.
        let (mut alone_until, mut hidden_until) = (range.end, None);
        for other in newer {
            let clear = other.clears.first_ending_after(&key);
            hidden_until =
                hidden_until.max(clear.clone().filter(|it| *it.start <= *key).map(|it| it.end));
            alone_until = other
                .row
                .key()
                .into_iter()
                .chain(clear.map(|it| it.start))
                .fold(alone_until, Ord::min);
        }
        if let Some(end) = hidden_until {
            end.clone_into(&mut bound);
            let is_hidden = |it: &&mut Source| it.row.key().is_some_and(|key| *key < *bound);
            sources[age..]
                .iter_mut()
                .filter(is_hidden)
                .try_for_each(|it| it.seek(&bound, scope))?;
            continue;
        }
        for other in older {
            if other.row.key() == Some(&key) {
                other.advance(scope)?;
            }
            alone_until = other.row.key().map_or(alone_until, |key| key.min(alone_until));
        }
        while let Some(key) = source.row.key().filter(|key| *key < alone_until) {
            let entry = source.row.entry(&source.leaf);
            if entry != Entry::Deleted && visit(key, entry).is_break() {
                return Ok(ControlFlow::Break(()));
            }
            source.advance(scope)?;
        }
    }
}

#[derive(Clone, Copy)]
struct Scope<'a> {
    records: &'a Records,
    reach: Reach,
    end: &'a [u8],
}

/// The layer or a run.
struct Source<'a> {
    leaf: Arc<[u8]>,
    /// In `leaf`. It has no key once the source has no more rows for the scan.
    row: Position,
    leaves: Leaves<'a>,
    clears: Clears<'a>,
}

/// The leaves after the current one.
enum Leaves<'a> {
    Layer(&'a Layer, usize),
    /// Those that are `ready`, and then those from the `next` fence on.
    Run {
        directory: Directory<'a>,
        next: Position,
        ready: VecDeque<Arc<[u8]>>,
        read: usize,
    },
}

enum Clears<'a> {
    Layer(&'a [KeyRange]),
    Run(&'a [u8], Position),
}

impl<'a> Source<'a> {
    fn of_layer(layer: &'a Layer, start: &[u8]) -> Self {
        let passed = layer.clears().partition_point(|it| *it.end <= *start);
        Self::new(Leaves::Layer(layer, 0), Clears::Layer(&layer.clears()[passed..]))
    }

    fn of_run(directory @ Directory { clears, .. }: Directory<'a>, start: &[u8]) -> Self {
        let (next, ready, mut clear) = <(Position, _, Position)>::default();
        if !clears.is_empty() {
            clear.seek_floor(clears, Floor::of(clears, start), start);
        }
        Self::new(Leaves::Run { directory, next, ready, read: 0 }, Clears::Run(clears, clear))
    }

    fn new(leaves: Leaves<'a>, clears: Clears<'a>) -> Self {
        Self { leaf: Arc::default(), row: Position::default(), leaves, clears }
    }

    /// Goes on to the first row that is not below `key`.
    fn seek(&mut self, key: &[u8], scope: Scope) -> Attempt<()> {
        self.row.skip_to(&self.leaf, key);
        if self.row.key().is_some() || key >= scope.end {
            return Ok(());
        }
        while let Leaves::Run { ready, .. } = &mut self.leaves
            && let Some(leaf) = ready.pop_front()
        {
            if self.enter(leaf, key) {
                return Ok(());
            }
        }
        match &mut self.leaves {
            Leaves::Layer(layer, next) => *next = layer.place_of(key),
            Leaves::Run { directory, next, .. } => directory.seek(next, key),
        }
        while let Some(leaf) = self.leaves.next(scope)?
            && !self.enter(leaf, key)
        {}
        Ok(())
    }

    #[inline]
    fn advance(&mut self, scope: Scope) -> Attempt<()> {
        self.row.advance(&self.leaf);
        if self.row.key().is_none()
            && let Some(leaf) = self.leaves.next(scope)?
        {
            self.enter(leaf, &[]);
        }
        Ok(())
    }

    /// Says whether `leaf` has a row that is not below `key`.
    fn enter(&mut self, leaf: Arc<[u8]>, key: &[u8]) -> bool {
        self.row.seek(&leaf, key);
        self.leaf = leaf;
        self.row.key().is_some()
    }
}

impl Leaves<'_> {
    fn next(&mut self, scope: Scope) -> Attempt<Option<Arc<[u8]>>> {
        match self {
            Self::Layer(layer, next) => {
                Ok(layer.leaf_at(std::mem::replace(next, *next + 1)).cloned())
            }
            Self::Run { directory: Directory { fences, .. }, next, ready, read } => {
                let mut wanted = std::iter::from_fn(|| {
                    next.key().filter(|it| *it < scope.end)?;
                    let leaf = run::decode_fence(next.entry(fences)).0;
                    next.advance(fences);
                    Some(leaf)
                });
                if scope.reach == Reach::Cache && *read < SINGLE_LEAVES_MAX {
                    *read += 1;
                    return wanted.next().map(|it| scope.records.page(it, scope.reach)).transpose();
                } else if ready.is_empty() {
                    let wanted = Vec::from_iter(wanted.take(LEAVES_AT_ONCE_MAX.min(3 * *read + 1)));
                    *ready = scope.records.pages(&wanted, scope.reach)?.into();
                    *read += wanted.len();
                }
                Ok(ready.pop_front())
            }
        }
    }
}

impl Clears<'_> {
    /// Keys must come in order.
    fn first_ending_after(&mut self, key: &[u8]) -> Option<Range<&[u8]>> {
        match self {
            Self::Layer(clears) => {
                while *clears.first()?.end <= *key {
                    clears.split_off_first();
                }
                Some(&clears[0].start..&clears[0].end)
            }
            Self::Run(clears, clear) => {
                while clear.key().is_some() && run::inline(clear.entry(clears)) <= key {
                    clear.advance(clears);
                }
                Some(clear.key()?..run::inline(clear.entry(clears)))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::super::{budget::Budget, index::Scan, store::Store, twin::setting};
    use super::*;
    use crate::{Direction, Limit, SimpleBatch};

    #[test]
    fn scans_of_several_runs_with_clears_agree_with_a_map() {
        let budget = Budget::new(256 << 10, 0);
        let store = Store::open(setting(&Arc::default(), budget), None).unwrap();
        let (mut random, mut model, mut runs_max) =
            (fastrand::Rng::with_seed(1), BTreeMap::new(), 0);
        // Some keys are prefixes of others.
        let key = |row: u32| format!("k{row:05}").trim_end_matches('0').as_bytes().to_vec();
        for round in 0..200 {
            let (first, length) = (random.u32(..30_000), random.choice([1, 20, 400]).unwrap());
            let clear = key(first)..key(first + length);
            let row =
                |_| (key(random.u32(..30_000)), (random.u8(..5) > 0).then(|| vec![round; 60]));
            let rows = BTreeMap::from_iter((0..if round < 20 { 1500 } else { 150 }).map(row));
            model.retain(|key, _| !clear.contains(key));
            model.extend(rows.clone());
            store.write(&SimpleBatch { clears: vec![clear], rows }, &[]).unwrap();
            for _ in 0..50 {
                let (first, rows) = (random.u32(..30_000), random.usize(1..500));
                let range = key(first)..key(first + random.u32(1..1500));
                runs_max = runs_max.max(store.index.partition_of(&range.start).runs.len());
                let expected = model.range(range.clone());
                let expected =
                    expected.filter_map(|(key, value)| Some((&key[..], value.as_deref()?)));
                let scan = Scan(range, Direction::Forward, Limit { rows, bytes: usize::MAX });
                assert!(store.index.answer(&scan).unwrap().iter().eq(expected.take(rows)));
            }
        }
        assert!(runs_max >= 3, "no partition had over {runs_max} runs");
    }
}
