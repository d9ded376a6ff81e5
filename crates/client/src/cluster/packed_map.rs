//! All of the shard map that a client has read, in about 12 bytes for each shard beyond its first key.
//!
//! Shards come in runs of neighbours, and each run is kept as one *page*, which never changes. A newer
//! run cuts what it overlaps out of older pages.

use std::{
    collections::BTreeMap,
    ops::{Bound, RangeBounds},
    sync::Arc,
};

use ledgerline_protocol::{Address, Key, KeyRange};
use ledgerline_runtime::{Instant, probe};

/// Beyond this everything is forgotten, and looked up again. The map of 40 TB takes a tenth of it.
const BYTES_MAX: usize = 64 << 20;
/// So cutting a page costs little.
const PAGE_SHARDS_MAX: usize = 256;
/// About what a page, or a set of owners, takes beside its contents.
const OVERHEAD_BYTES: usize = 256;

/// A shard, and the storage servers that own it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    pub range: KeyRange,
    pub addresses: Vec<Address>,
}

type Owners = Arc<Vec<Address>>;

#[derive(Default)]
pub(super) struct PackedMap {
    /// By their first keys. They never overlap.
    pages: BTreeMap<Key, Page>,
    /// Every set of owners that has been seen. There are far fewer than shards.
    owners: BTreeMap<Vec<Address>, Owners>,
    bytes: usize,
}

struct Page {
    /// The shards' bounds, end to end.
    keys: Box<[u8]>,
    /// Where each bound begins in `keys`, and where the last one ends.
    offsets: Box<[u32]>,
    owners: Box<[Owners]>,
    read_at: Instant,
}

impl Page {
    /// `bounds` has one more than `owners`.
    fn new<'a>(
        bounds: impl Iterator<Item = &'a [u8]>,
        owners: Box<[Owners]>,
        read_at: Instant,
    ) -> Self {
        let (mut keys, mut offsets) = (Vec::new(), vec![0]);
        for bound in bounds {
            keys.extend_from_slice(bound);
            offsets.push(keys.len() as u32);
        }
        Self { keys: keys[..].into(), offsets: offsets[..].into(), owners, read_at }
    }

    fn bound(&self, index: usize) -> &[u8] {
        &self.keys[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }

    /// How many bounds, from the first on, satisfy `is_low`.
    fn count(&self, is_low: impl Fn(&[u8]) -> bool) -> usize {
        let (mut low, mut high) = (0, self.owners.len() + 1);
        while low < high {
            let middle = low.midpoint(high);
            if is_low(self.bound(middle)) { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// The shards from `first` up to `end`, if there are any.
    fn part(&self, first: usize, end: usize) -> Option<Self> {
        let bounds = (first..=end).map(|index| self.bound(index));
        (first < end).then(|| Self::new(bounds, self.owners[first..end].into(), self.read_at))
    }

    fn bytes(&self) -> usize {
        let lists = size_of_val(&*self.offsets) + size_of_val(&*self.owners);
        OVERHEAD_BYTES + self.bound(0).len() + self.keys.len() + lists
    }
}

impl PackedMap {
    /// The last shard that begins below `limit`, and when it was read, unless it ends below that too.
    pub fn find(&self, limit: Bound<&[u8]>) -> Option<(Location, Instant)> {
        let (_, page) = self.pages.range::<[u8], _>((Bound::Unbounded, limit)).next_back()?;
        let is_low =
            |bound: &[u8]| RangeBounds::<[u8]>::contains(&(Bound::Unbounded, limit), bound);
        let index = page.count(is_low) - 1;
        let addresses = page.owners.get(index)?.to_vec();
        let [begin, end] = [index, index + 1].map(|at| Key::copy_from_slice(page.bound(at)));
        Some((Location { range: KeyRange::new(begin, end), addresses }, page.read_at))
    }

    pub fn insert(&mut self, mut shards: Vec<&Location>, now: Instant) {
        if self.bytes > BYTES_MAX {
            probe("client: forgot a shard map that was too large");
            *self = Self::default();
        }
        shards.sort_by_key(|shard| &shard.range);
        let runs = shards.chunk_by(|left, right| left.range.end == right.range.begin);
        for run in runs.flat_map(|run| run.chunks(PAGE_SHARDS_MAX)) {
            let (begin, end) = (&run[0].range.begin, &run[run.len() - 1].range.end);
            self.forget(&KeyRange::new(begin.clone(), end.clone()));
            let owners = run.iter().map(|shard| self.intern(&shard.addresses)).collect();
            let bounds = run.iter().map(|shard| &shard.range.begin[..]).chain([&end[..]]);
            self.add(Page::new(bounds, owners, now));
        }
    }

    /// Forgets the shards that share a key with `range`.
    pub fn forget(&mut self, range: &KeyRange) {
        while let Some((first, page)) = self.pages.range::<Key, _>(..&range.end).next_back()
            && *page.bound(page.owners.len()) > *range.begin
        {
            let page = self.pages.remove(&first.clone()).expect("it has just been found");
            self.bytes -= page.bytes();
            let before = page.count(|bound| *bound <= *range.begin).saturating_sub(1);
            let after = page.count(|bound| *bound < *range.end);
            let rest = [page.part(0, before), page.part(after, page.owners.len())];
            rest.into_iter().flatten().for_each(|part| self.add(part));
        }
    }

    fn add(&mut self, page: Page) {
        self.bytes += page.bytes();
        self.pages.insert(Key::copy_from_slice(page.bound(0)), page);
    }

    fn intern(&mut self, addresses: &[Address]) -> Owners {
        if let Some(known) = self.owners.get(addresses) {
            return known.clone();
        }
        self.bytes += OVERHEAD_BYTES;
        let owners = Arc::new(addresses.to_vec());
        self.owners.insert(addresses.to_vec(), owners.clone());
        owners
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn shard(begin: impl Into<Key>, end: impl Into<Key>, team: usize) -> Location {
        let addresses = (0..3).map(|member| Address::new(format!("node{}:4500", team + member)));
        Location { range: KeyRange::new(begin.into(), end.into()), addresses: addresses.collect() }
    }

    proptest! {
        #[test]
        fn agrees_with_a_list(runs in prop::collection::vec(prop::collection::btree_set(0..30u8, 2..9), 1..12)) {
            let (mut map, mut list) = (PackedMap::default(), Vec::<Location>::new());
            for (team, bounds) in runs.into_iter().enumerate() {
                let bounds = Vec::from_iter(bounds);
                let mut run = Vec::from_iter(bounds.windows(2).map(|it| shard(vec![it[0]], vec![it[1]], team)));
                // A tenant's rows may have gaps.
                run.retain(|it| usize::from(it.range.begin[0]) % 7 != team);
                list.retain(|old| !run.iter().any(|new| new.range.intersects(&old.range)));
                map.insert(run.iter().rev().collect(), Instant::default());
                list.extend(run);
                for key in (0..31).map(|byte| [byte]) {
                    let at = list.iter().find(|it| it.range.contains(&key));
                    prop_assert_eq!(map.find(Bound::Included(&key)).map(|it| it.0), at.cloned());
                    let before = list.iter().find(|it| *it.range.begin < key[..] && key[..] <= *it.range.end);
                    prop_assert_eq!(map.find(Bound::Excluded(&key)).map(|it| it.0), before.cloned());
                }
            }
        }
    }

    #[test]
    fn the_map_of_forty_terabytes_takes_few_megabytes() {
        const SHARDS: usize = 320_000;
        let key = |shard: usize| format!("a large map/{shard:020}");
        let mut map = PackedMap::default();
        for wanted in (0..SHARDS).map(|step| step * 7919 % SHARDS) {
            if map.find(Bound::Included(key(wanted).as_bytes())).is_none() {
                let around = wanted.saturating_sub(64)..wanted + 64;
                let run = Vec::from_iter(around.map(|it| shard(key(it), key(it + 1), it % 1000)));
                map.insert(run.iter().collect(), Instant::default());
            }
        }
        assert!((SHARDS * 32..16_000_000).contains(&map.bytes), "{}", map.bytes);
    }
}
