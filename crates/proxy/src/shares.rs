//! Splitting a payload's conflict ranges into a *share* for each resolver.
//!
//! A resolver hears only of the transactions that touch its keys, so adding resolvers divides the
//! work. The invariant: a read and a write that intersect meet at some resolver.
//!
//! Every attempt reads its fence key, and those all lie beyond the last stored key, where they
//! would bring every transaction to the last resolver. Writes there are rare, so they go to every
//! resolver, and such a read can then go to one that the transaction visits anyway.
//!
//! A versionstamped key is not known yet, so the part before its stamp goes to every resolver whose keys it could be among.
//!
//! What goes to several resolvers must be short, or a payload would take many times its size. A long bound is cut at
//! the partition's edge, and a prefix is no longer than the edge that it straddles.

use std::ops::RangeInclusive;

use ledgerline_protocol::{
    ConflictRange, ConflictRanges, KEYSPACE_END, Key, ResolverPartition, Version, Versionstamp,
    routing::Routing, share::Check,
};

/// A bound up to this long is copied as it is. No partition's edge is longer.
const COPIED_BOUND_BYTES_MAX: usize = if cfg!(test) { 2 } else { 128 };
/// Short ranges can still go to every resolver, so a payload is full at this, divided among them.
const SHARES_BYTES_MAX: usize = 8 << 20;

/// One share for each of the routing's seats.
pub fn split(routing: &Routing, checks: &[Check]) -> Vec<Vec<Check>> {
    let past = routing.past.iter().flat_map(|map| {
        let older = checks.iter().filter(|it| it.read_version.is_some_and(|read| read < map.until));
        Partitions::of(&map.partitions).partition(older.map(|check| {
            let Check { place, read_version, ref reads, ref added, reads_meet_unlisted, .. } =
                *check;
            let (reads, added) = (reads.clone(), added.clone());
            Check { place, read_version, reads, added, reads_meet_unlisted, ..Check::default() }
        }))
    });
    past.chain(Partitions::of(&routing.present).partition(checks.iter().cloned())).collect()
}

/// The first key of each resolver, in order, beginning with the empty key.
pub struct Partitions(pub Vec<Key>);

impl Partitions {
    pub fn of(map: &[ResolverPartition]) -> Self {
        Self(map.iter().map(|partition| partition.begin.clone()).collect())
    }

    /// The most that a payload should hold, besides its last transaction.
    pub fn payload_bytes_max(&self) -> usize {
        SHARES_BYTES_MAX / self.0.len()
    }

    /// One share for each partition.
    pub fn partition(&self, checks: impl Iterator<Item = Check>) -> Vec<Vec<Check>> {
        let mut shares = vec![Vec::new(); self.0.len()];
        for whole in checks {
            let (home, last) = self.visited_by(&whole).into_inner();
            if home == last {
                shares[home].push(whole);
                continue;
            }
            let stamped = whole.stamped_prefixes.iter().map(|it| (it, self.of_stamped(it)));
            let stamped = Vec::from_iter(stamped);
            for (partition, share) in shares.iter_mut().enumerate().take(last + 1).skip(home) {
                let reads = self.keep(partition, &whole.reads, |read| {
                    self.of_read(read)
                        .map_or(partition == home, |partitions| partitions.contains(&partition))
                });
                let is_written = |write: ConflictRange| self.of_write(write).contains(&partition);
                let writes = self.keep(partition, &whole.writes, is_written);
                let unlisted = self.keep(partition, &whole.unlisted, is_written);
                let added = self.keep(partition, &whole.added, is_written);
                let own = stamped.iter().filter(|(_, partitions)| partitions.contains(&partition));
                let stamped_prefixes = Vec::from_iter(own.map(|&(prefix, _)| prefix.clone()));
                let is_stamped = !stamped_prefixes.is_empty();
                if is_stamped
                    || [&reads, &writes, &unlisted, &added].iter().any(|it| !it.is_empty())
                {
                    let (bounded_adds, values) = (Vec::new(), whole.values.clone());
                    share.push(Check {
                        reads,
                        writes,
                        unlisted,
                        added,
                        bounded_adds,
                        values,
                        stamped_prefixes,
                        ..whole
                    });
                }
            }
        }
        shares
    }

    /// The ranges that are `wanted`, without their long bounds beyond the partition.
    fn keep(
        &self,
        partition: usize,
        ranges: &ConflictRanges,
        wanted: impl Fn(ConflictRange<'_>) -> bool,
    ) -> ConflictRanges {
        let (low, high) = (&self.0[partition][..], self.0.get(partition + 1));
        let is_long = |bound: &[u8]| bound.len() > COPIED_BOUND_BYTES_MAX;
        let cut = |range| match range {
            // Those that reach the fence keys concern every resolver, whatever its partition.
            ConflictRange::Span { begin, end } if !range.reaches(KEYSPACE_END) => {
                let begin = if is_long(begin) { begin.max(low) } else { begin };
                let end = high.filter(|_| is_long(end)).map_or(end, |high| end.min(high));
                ConflictRange::Span { begin, end }
            }
            _ => range,
        };
        ranges.iter().filter(|&range| wanted(range)).map(cut).collect()
    }

    /// From the first partition that a transaction needs to the last.
    fn visited_by(
        &self,
        Check { reads, writes, unlisted, added, stamped_prefixes, .. }: &Check,
    ) -> RangeInclusive<usize> {
        if self.0.len() == 1 {
            return 0..=0;
        }
        let reads = reads.iter().filter_map(|read| self.of_read(read));
        let writes = writes.iter().chain(unlisted.iter()).chain(added.iter());
        let all = reads.chain(writes.map(|write| self.of_write(write)));
        let all = all.chain(stamped_prefixes.iter().map(|prefix| self.of_stamped(prefix)));
        all.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end())).unwrap_or(0..=0)
    }

    fn of_stamped(&self, prefix: &[u8]) -> RangeInclusive<usize> {
        let [begin, end] = [0, u64::MAX].map(|version| {
            [prefix, &Versionstamp { version: Version(version), index: 0 }.to_bytes()].concat()
        });
        self.of_write(ConflictRange::Span { begin: &begin, end: &end })
    }

    /// `None` if any one will do.
    fn of_read(&self, read: ConflictRange<'_>) -> Option<RangeInclusive<usize>> {
        (read.begin() < KEYSPACE_END).then(|| self.index_of(read))
    }

    fn of_write(&self, write: ConflictRange<'_>) -> RangeInclusive<usize> {
        if write.reaches(KEYSPACE_END) { 0..=self.0.len() - 1 } else { self.index_of(write) }
    }

    pub(super) fn index_of(&self, range: ConflictRange<'_>) -> RangeInclusive<usize> {
        let first = self.0.partition_point(|begin| **begin <= *range.begin()) - 1;
        let more = self.0[first + 1..].iter().take_while(|begin| range.reaches(begin));
        first..=first + more.count()
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{messages::resolver::Verdict, share};
    use proptest::{collection, prelude::*};

    use super::*;
    use ledgerline_resolver::Checker;

    const VERSION: Version = Version(0x0100_0000_0000_0001);

    fn key() -> impl Strategy<Value = Vec<u8>> {
        collection::vec(proptest::sample::select(vec![0, 1, 0xff]), 0..4)
    }

    fn ranges() -> impl Strategy<Value = ConflictRanges> {
        collection::vec((key(), key()), 0..4).prop_map(|pairs| {
            let ranges = pairs.iter().map(|(begin, end)| {
                ConflictRange::between(begin, end).unwrap_or(ConflictRange::Key(begin))
            });
            ranges.collect()
        })
    }

    fn clash(reader: &Check, writer: &Check) -> bool {
        reader.reads.iter().any(|read| writer.writes.iter().any(|write| write.intersects(read)))
    }

    proptest! {
        #[test]
        fn transactions_that_clash_do_so_at_some_resolver(
            mut begins in collection::btree_set(key(), 0..5),
            pair in [(ranges(), ranges()), (ranges(), ranges())],
        ) {
            begins.insert(Vec::new());
            let partitions = Partitions(begins.into_iter().map(Key::from).collect());
            let mut pair = pair.map(|(reads, writes)| Check { reads, writes, ..Check::default() });
            pair[1].place = 1;
            let shares = partitions.partition(pair.clone().into_iter());
            let meet = |share: &Vec<Check>| matches!(&share[..], [a, b] if clash(a, b));
            prop_assert_eq!(shares.iter().any(meet), clash(&pair[0], &pair[1]));
            for place in 0..2 {
                prop_assert!(shares.iter().flatten().any(|check| check.place == place));
            }
        }
    }

    /// A key of the stored ones, often with a versionstamp of [`VERSION`] in it, or a part of one.
    fn key_near_a_stamp() -> impl Strategy<Value = Vec<u8>> {
        let index = proptest::sample::select(vec![0, 1, 255, 256, u16::MAX - 1, u16::MAX]);
        let length = prop_oneof![Just(0), Just(Versionstamp::BYTES), 0..Versionstamp::BYTES];
        (short_key(), index, length, short_key()).prop_map(|(before, index, length, after)| {
            let stamp = Versionstamp { version: VERSION, index }.to_bytes();
            [&before, &stamp[..length], &after].concat()
        })
    }

    fn short_key() -> impl Strategy<Value = Vec<u8>> {
        collection::vec(0..2u8, 0..3)
    }

    fn narrow_ranges() -> impl Strategy<Value = ConflictRanges> {
        let pairs = collection::vec((key_near_a_stamp(), key_near_a_stamp(), any::<bool>()), 0..3);
        pairs.prop_map(|pairs| {
            let ranges = pairs.iter().map(|(begin, end, is_span)| {
                let span = ConflictRange::between(begin, end).filter(|_| *is_span);
                span.unwrap_or(ConflictRange::Key(begin))
            });
            ranges.collect()
        })
    }

    /// Has each resolver judge its share of a payload that holds only `check`.
    fn passes(
        partitions: &Partitions,
        checkers: &mut [Checker],
        check: Check,
        first: Versionstamp,
    ) -> bool {
        let shares = partitions.partition([check].into_iter());
        let verdicts = shares.iter().zip(checkers).flat_map(|(checks, checker)| {
            checker.check(first.version, &share::footprints(checks, first))
        });
        verdicts.filter(|verdict| *verdict != Verdict::Pass).count() == 0
    }

    proptest! {
        /// Only a read under the writer's own versionstamp may conflict needlessly.
        #[test]
        fn resolvers_find_every_conflict_with_cut_bounds_and_stamped_prefixes(
            mut begins in collection::btree_set(key_near_a_stamp(), 0..12),
            writes in narrow_ranges(),
            stamped in collection::vec((short_key(), short_key()), 0..4),
            index in proptest::sample::select(vec![0, 1, 255, u16::MAX - 1]),
            readers in collection::vec(narrow_ranges(), 40),
            list_bytes_min in proptest::sample::select(vec![1, 1000]),
        ) {
            begins.insert(Vec::new());
            let partitions = Partitions(begins.into_iter().map(Key::from).collect());
            let checker = |_| Checker::new(Version(0), u64::MAX, u64::MAX).listing_from(list_bytes_min);
            let mut checkers = Vec::from_iter(partitions.0.iter().map(checker));
            let stamp = |index| Versionstamp { version: VERSION, index };
            let stamped_prefixes = stamped.iter().map(|(before, _)| before.clone().into()).collect();
            let place = index.min(1);
            let writer = Check { place, writes: writes.clone(), stamped_prefixes, ..Check::default() };
            prop_assert!(passes(&partitions, &mut checkers, writer, stamp(index - place)));

            for (reads, later) in readers.into_iter().zip(1..) {
                let is_read = |write: ConflictRange| reads.iter().any(|read| read.intersects(write));
                let (mut must, mut may) = (writes.iter().any(is_read), false);
                for (before, after) in &stamped {
                    let [begin, end] =
                        [index, index + 1].map(|it| [&before[..], &stamp(it).to_bytes()].concat());
                    must |= is_read(ConflictRange::Key(&[&begin[..], after].concat()));
                    may |= is_read(ConflictRange::Span { begin: &begin, end: &end });
                }
                let reader = Check { read_version: Some(Version(0)), reads, ..Check::default() };
                let first = Versionstamp { version: Version(VERSION.0 + later), index: 0 };
                let conflicts = !passes(&partitions, &mut checkers, reader, first);
                prop_assert!(conflicts == must || conflicts && may);
            }
        }
    }

    #[test]
    fn a_versionstamped_key_goes_wherever_it_could_fall() {
        let partitions = Partitions([&b""[..], b"log/", b"log/\x01", b"m"].map(Key::from).into());
        let check = Check { stamped_prefixes: vec!["log/".into()], ..Check::default() };
        let shares = partitions.partition([check].into_iter());
        assert_eq!(Vec::from_iter(shares.iter().map(Vec::len)), [0, 1, 1, 0]);
    }
}
