//! The recent writes, arranged to answer one question: was this range written after that version?
//!
//! Writes far outnumber reads, and most reads ask only about the last few milliseconds. So nothing
//! is kept in key order but a directory of *buckets*, which tile the key space. Inside a bucket,
//! writes are in version order. Recording a write is an append, and a read looks only at the writes
//! that its bucket has had since its read version. A bucket that grows is split, which bounds the
//! cost of even the oldest read.
//!
//! Invariant: for every key last written above the floor, its bucket lists that write.
//!
//! A span is listed, uncut, in every bucket that it touches. A write that covers a whole bucket
//! replaces all that was in it, so a hot key ends up alone in a bucket of one write.
//!
//! If all keys with the prefix of a transaction's writes lie in one bucket, those writes are listed
//! as one *group*, which a read passes over by its prefix. Buckets are split between groups, until
//! one prefix fills a bucket alone. Only then are its groups taken apart.

use ledgerline_protocol::{
    ConflictRange, KEYSPACE_END, Prefixed, SYSTEM_BEGIN, Version, key_after, prefix_end,
};
use ledgerline_runtime::probe;

use super::{
    directory::Directory,
    writes::{Digest, Keys, Write, Writes},
};

/// A bucket with more is split.
const BUCKET_SLABS_MAX: usize = if cfg!(test) { 8 } else { 24 };
/// Neighbours with no more than this between them are joined.
const JOIN_SLABS_MAX: usize = BUCKET_SLABS_MAX / 4;
/// Every bucket is tidied once in this many versions, a few with each batch.
const SWEEP_VERSIONS: u64 = if cfg!(test) { 50 } else { 1_000_000 };
/// So many digests take as long to compare as two keys.
const DIGESTS_IN_A_COMPARISON: usize = 8;
/// Keeps the batch after a long silence from paying for a whole sweep.
const SWEEP_STEP_BUCKETS_MAX: usize = 256;

/// About a quarter of the usual bucket, so that a hastened sweep keeps the garbage to that share.
const SWEEP_BYTES_FOR_EACH_BUCKET: u64 = if cfg!(test) { 32 } else { 8 << 10 };

pub struct History {
    directory: Directory,
    buckets: Vec<Writes>,
    /// Writes up to this version no longer matter.
    floor: Version,
    /// The bucket to tidy next.
    prune_cursor: usize,
    /// Of the last write beyond the stored keys. Every transaction reads a fence key there.
    newest_fence: Version,
    /// The bytes that writes, their copies in several buckets, and the buckets' bounds have added.
    growth: usize,
}

impl History {
    pub fn new(floor: Version) -> Self {
        Self {
            directory: Directory::new(),
            buckets: vec![Writes::default()],
            floor,
            prune_cursor: 0,
            newest_fence: Version(0),
            growth: 0,
        }
    }

    /// One of `reads`, which are in order, that was written after `version`. Writes at or below the
    /// floor may be missed. It looks at no write twice, and gives up once `cost` passes `cost_max`.
    pub fn conflict<'r>(
        &mut self,
        reads: &[ConflictRange<'r>],
        version: Version,
        cost: &mut usize,
        cost_max: usize,
    ) -> Option<ConflictRange<'r>> {
        let (mut unseen, write_cost) = (0, search_cost(reads.len()));
        for (index, &read) in reads.iter().enumerate() {
            if self.newest_fence <= version && read.begin() >= KEYSPACE_END {
                break;
            }
            let (first, last) = self.directory.touching(read);
            let touched = first.max(unseen)..last + 1;
            unseen = last + 1;
            *cost += touched.len();
            // Earlier reads lie wholly in earlier buckets.
            let reads = &reads[index..];
            for bucket in touched.filter(|&bucket| self.buckets[bucket].newest() > version) {
                let mut digest = self.digest(bucket, Keys::Range(read));
                if reads.len() > 1 {
                    digest.high = u32::MAX;
                }
                let (conflict, count) = self.buckets[bucket].find_map(version, digest, |keys| {
                    *cost += write_cost;
                    match keys {
                        Keys::Range(range) => first_overlap(reads, range),
                        Keys::Group(group) => first_overlap_with_group(reads, group, cost),
                    }
                });
                *cost += count / DIGESTS_IN_A_COMPARISON;
                if conflict.is_some() || *cost > cost_max {
                    return conflict;
                }
            }
        }
        None
    }

    /// `version` must not be below any recorded before.
    pub fn record(&mut self, range: ConflictRange<'_>, version: Version) {
        if range.reaches(KEYSPACE_END) {
            self.newest_fence = version;
        }
        let (first, mut last) = self.directory.touching(range);
        if last > first + 2 {
            // One bucket will do for all those that the span covers.
            self.directory.remove(first + 2..last);
            self.buckets.drain(first + 2..last);
            last = first + 2;
        }
        // Backwards, because a split renumbers the buckets after it.
        for index in (first..=last).rev() {
            self.growth += self.push(index, Write { keys: Keys::Range(range), version });
            self.split_while_large(index);
        }
    }

    /// As [`Self::record`] for each of its ranges, if they can be a group. Returns whether they can.
    pub fn record_group(&mut self, group: Prefixed<'_>, version: Version) -> bool {
        if group.prefix.is_empty() || group.prefix >= SYSTEM_BEGIN {
            return false;
        }
        let (index, _) = self.directory.touching(ConflictRange::Key(group.prefix));
        if self.directory.end(index).is_some_and(|end| end.starts_with(group.prefix)) {
            return false;
        }
        self.growth += self.push(index, Write { keys: Keys::Group(group), version });
        self.split_while_large(index);
        true
    }

    /// How many bytes have been added since the last call.
    pub fn take_growth(&mut self) -> usize {
        std::mem::take(&mut self.growth)
    }

    /// Raises the floor, and does a matching share of the tidying.
    pub fn forget_through(&mut self, floor: Version) {
        let share = floor.since(self.floor).saturating_mul(self.buckets.len() as u64);
        self.floor = floor;
        self.sweep((share.div_ceil(SWEEP_VERSIONS) as usize).min(SWEEP_STEP_BUCKETS_MAX));
    }

    /// Tidies the more, the more `bytes` the floor has passed early for want of memory. At the usual
    /// pace they would stay for a second, in which a busy client can write several budgets' worth.
    pub fn hasten(&mut self, bytes: u64) {
        self.sweep((bytes.div_ceil(SWEEP_BYTES_FOR_EACH_BUCKET) as usize).min(self.buckets.len()));
    }

    fn sweep(&mut self, buckets: usize) {
        for _ in 0..buckets {
            self.prune_cursor = (self.prune_cursor + 1) % self.buckets.len();
            self.tidy(self.prune_cursor);
        }
    }

    #[cfg(test)]
    pub fn slabs(&self) -> usize {
        self.buckets.iter().map(|bucket| bucket.slabs().max(1)).sum()
    }

    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        let buckets = self.buckets.iter().enumerate();
        buckets.map(|(index, bucket)| bucket.bytes() + self.directory.begin(index).len()).sum()
    }

    /// Returns the bytes that the write takes.
    fn push(&mut self, index: usize, write: Write<'_>) -> usize {
        let begin = self.directory.begin(index);
        let covers = self.directory.end(index).is_some_and(|end| match write.keys {
            Keys::Range(ConflictRange::Key(key)) => {
                end.split_last() == Some((&0, key)) && key == begin
            }
            Keys::Range(ConflictRange::Span { begin: from, end: to }) => from <= begin && end <= to,
            Keys::Group(_) => false,
        });
        if covers {
            self.buckets[index].clear();
        }
        if self.buckets[index].is_empty() {
            let end = self.directory.end(index).unwrap_or_default();
            self.buckets[index].shared = begin.iter().zip(end).take_while(|(a, b)| a == b).count();
        }
        let digest = self.digest(index, write.keys);
        self.buckets[index].push(write, digest)
    }

    /// Of the part of `keys` that lies in a bucket, which they must touch.
    #[inline]
    fn digest(&self, index: usize, keys: Keys<'_>) -> Digest {
        let of = |prefix| Digest::of_prefix(prefix, self.buckets[index].shared);
        match keys {
            Keys::Group(group) => of(group.prefix),
            Keys::Range(ConflictRange::Key(key)) => Digest { high: of(key).low, ..of(key) },
            Keys::Range(ConflictRange::Span { begin, end }) => {
                let mut digest = Digest::ALL;
                if begin > self.directory.begin(index) {
                    digest.low = of(begin).low;
                }
                if self.directory.end(index).is_none_or(|own| end < own) {
                    digest.high = of(end).low;
                }
                digest
            }
        }
    }

    fn split_while_large(&mut self, index: usize) {
        if self.buckets[index].slabs() > BUCKET_SLABS_MAX {
            self.buckets[index].forget_through(self.floor);
        }
        if self.buckets[index].slabs() <= BUCKET_SLABS_MAX {
            return;
        }
        let bucket = std::mem::take(&mut self.buckets[index]);
        let writes: Vec<Write<'_>> = bucket.after(self.floor).collect();
        let middle = self.middle(index, &writes);
        self.directory.insert(index + 1, &middle);
        self.buckets.insert(index + 1, Writes::default());
        writes.iter().rev().for_each(|&write| self.push_either_side(index, &middle, write));
        let halves = self.buckets[index].bytes() + self.buckets[index + 1].bytes();
        self.growth += halves.saturating_sub(bucket.bytes()) + middle.len();
        self.split_while_large(index + 1);
        self.split_while_large(index);
    }

    /// For a bucket that has just been split at `middle`.
    fn push_either_side(&mut self, index: usize, middle: &[u8], write: Write<'_>) {
        match write.keys {
            Keys::Range(range) => {
                if range.begin() < middle {
                    self.push(index, write);
                }
                if range.reaches(middle) {
                    self.push(index + 1, write);
                }
            }
            Keys::Group(group) if group.prefix >= middle => _ = self.push(index + 1, write),
            Keys::Group(group) if !middle.starts_with(group.prefix) => _ = self.push(index, write),
            Keys::Group(group) => {
                for keys in group.expand().iter().map(Keys::Range) {
                    self.push_either_side(index, middle, Write { keys, ..write });
                }
            }
        }
    }

    /// The median of the bounds of `writes` that lie strictly inside the bucket. All but the
    /// oldest range have such a bound, or they would have covered the bucket. A group offers the
    /// ends of its prefix, and a bound of its own only if those are the bucket's.
    fn middle(&self, index: usize, writes: &[Write<'_>]) -> Vec<u8> {
        const SAMPLES: usize = 32;
        let inside = |key: &[u8]| {
            self.directory.begin(index) < key
                && self.directory.end(index).is_none_or(|end| key < end)
        };
        let mut bounds: Vec<Vec<u8>> = Vec::new();
        for write in writes.iter().step_by(writes.len().div_ceil(SAMPLES)) {
            let own = match write.keys {
                Keys::Range(range) => {
                    bounds_of(range).into_iter().filter(|key| inside(key)).collect()
                }
                Keys::Group(group) => {
                    let around = [group.prefix.into()].into_iter().chain(prefix_end(group.prefix));
                    let within = [group].into_iter().flat_map(|group| {
                        bounds_of(group.expand().iter().next().expect("a group is not empty"))
                    });
                    Vec::from_iter(around.chain(within).find(|key| inside(key)))
                }
            };
            bounds.extend(own);
        }
        bounds.sort_unstable();
        bounds.swap_remove(bounds.len() / 2)
    }

    /// Frees a bucket's old slabs, and joins it to the one before if both are small.
    fn tidy(&mut self, index: usize) {
        self.buckets[index].forget_through(self.floor);
        let Some(before) = index.checked_sub(1) else { return };
        if self.buckets[before].slabs() + self.buckets[index].slabs() > JOIN_SLABS_MAX {
            return;
        }
        self.directory.remove(index..index + 1);
        let pair = [self.buckets.remove(index), std::mem::take(&mut self.buckets[before])];
        let mut writes: Vec<Write<'_>> =
            pair.iter().flat_map(|bucket| bucket.after(self.floor)).collect();
        writes.sort_by_key(|write| write.version);
        writes.into_iter().for_each(|write| _ = self.push(before, write));
        self.prune_cursor = before;
    }
}

/// How many comparisons a search among `count` ranges takes.
pub fn search_cost(count: usize) -> usize {
    1 + count.max(1).ilog2() as usize
}

#[inline]
pub fn first_overlap<'r>(
    reads: &[ConflictRange<'r>],
    write: ConflictRange<'_>,
) -> Option<ConflictRange<'r>> {
    let read = match reads {
        [only] => only,
        _ => reads.get(reads.partition_point(|read| !read.reaches(write.begin())))?,
    };
    write.intersects(*read).then_some(*read)
}

fn first_overlap_with_group<'r>(
    reads: &[ConflictRange<'r>],
    group: Prefixed<'_>,
    cost: &mut usize,
) -> Option<ConflictRange<'r>> {
    let conflict = if let [only] = *reads {
        // A suffix takes at least four bytes, and is compared sooner than a whole key.
        *cost += group.suffixes.len() / 16;
        group.intersects(only).then_some(only)
    } else {
        let nearest = reads.get(reads.partition_point(|read| !read.reaches(group.prefix)))?;
        let writes = group.may_intersect(*nearest).then(|| group.expand())?;
        writes.iter().find_map(|write| {
            // One more for putting its prefix back.
            *cost += search_cost(reads.len()) + 1;
            first_overlap(reads, write)
        })
    };
    conflict.inspect(|_| probe("resolver: found a write in a group"))
}

fn bounds_of(range: ConflictRange<'_>) -> [Vec<u8>; 2] {
    match range {
        ConflictRange::Key(key) => [key.to_vec(), key_after(key).to_vec()],
        ConflictRange::Span { begin, end } => [begin.to_vec(), end.to_vec()],
    }
}
