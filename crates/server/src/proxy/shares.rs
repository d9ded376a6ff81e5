//! Dealing a batch's footprints out to the resolvers.
//!
//! A resolver hears only of the transactions that touch its keys, so adding resolvers divides the
//! work. The invariant: a read and a write that intersect meet at some resolver.
//!
//! Every attempt reads its fence key, and those all lie beyond the last stored key, where they
//! would bring every transaction to the last resolver. Writes there are rare, so they go to every
//! resolver, and such a read can then go to one that the transaction visits anyway.

use std::ops::RangeInclusive;

use ledgerline_protocol::{
    ConflictRange, ConflictRanges, KEYSPACE_END, Key, messages::resolver::Footprint,
};

/// What one resolver checks of a batch.
#[derive(Default)]
pub(super) struct Share {
    pub footprints: Vec<Footprint>,
    /// For each footprint, its transaction's place in the batch.
    pub places: Vec<usize>,
}

/// The first key of each resolver, in order, beginning with the empty key.
pub(super) struct Seats(pub Vec<Key>);

impl Seats {
    /// One share for each seat.
    pub fn deal(&self, footprints: impl Iterator<Item = Footprint>) -> Vec<Share> {
        let mut shares: Vec<_> = self.0.iter().map(|_| Share::default()).collect();
        for (place, whole) in footprints.enumerate() {
            let mut give = |seat: usize, footprint| {
                shares[seat].footprints.push(footprint);
                shares[seat].places.push(place);
            };
            let (home, last) = self.visited_by(&whole).into_inner();
            if home == last {
                give(home, whole);
                continue;
            }
            for seat in home..=last {
                let reads = keep(&whole.reads, |read| {
                    self.of_read(read).map_or(seat == home, |seats| seats.contains(&seat))
                });
                let writes = keep(&whole.writes, |write| self.of_write(write).contains(&seat));
                if !(reads.is_empty() && writes.is_empty()) {
                    give(seat, Footprint { reads, writes, ..whole.clone() });
                }
            }
        }
        shares
    }

    /// From the first seat that a transaction needs to the last.
    fn visited_by(&self, footprint: &Footprint) -> RangeInclusive<usize> {
        if self.0.len() == 1 {
            return 0..=0;
        }
        let reads = footprint.reads.iter().filter_map(|read| self.of_read(read));
        let all = reads.chain(footprint.writes.iter().map(|write| self.of_write(write)));
        all.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end())).unwrap_or(0..=0)
    }

    /// `None` if any one will do.
    fn of_read(&self, read: ConflictRange<'_>) -> Option<RangeInclusive<usize>> {
        (read.begin() < KEYSPACE_END).then(|| self.holding(read))
    }

    fn of_write(&self, write: ConflictRange<'_>) -> RangeInclusive<usize> {
        if write.reaches(KEYSPACE_END) { 0..=self.0.len() - 1 } else { self.holding(write) }
    }

    fn holding(&self, range: ConflictRange<'_>) -> RangeInclusive<usize> {
        let first = self.0.partition_point(|begin| **begin <= *range.begin()) - 1;
        let more = self.0[first + 1..].iter().take_while(|begin| range.reaches(begin));
        first..=first + more.count()
    }
}

fn keep(ranges: &ConflictRanges, wanted: impl Fn(ConflictRange<'_>) -> bool) -> ConflictRanges {
    ranges.iter().filter(|&range| wanted(range)).collect()
}

#[cfg(test)]
mod tests {
    use proptest::{collection, prelude::*};

    use super::*;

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

    fn clash(reader: &Footprint, writer: &Footprint) -> bool {
        reader.reads.iter().any(|read| writer.writes.iter().any(|write| write.intersects(read)))
    }

    proptest! {
        #[test]
        fn transactions_that_clash_do_so_at_some_resolver(
            mut begins in collection::btree_set(key(), 0..5),
            pair in [(ranges(), ranges()), (ranges(), ranges())],
        ) {
            begins.insert(Vec::new());
            let seats = Seats(begins.into_iter().map(Key::from).collect());
            let pair = pair.map(|(reads, writes)| {
                Footprint { read_version: None, holds_turn: false, reads, writes }
            });
            let shares = seats.deal(pair.clone().into_iter());
            let meet = |share: &Share| matches!(&share.footprints[..], [a, b] if clash(a, b));
            prop_assert_eq!(shares.iter().any(meet), clash(&pair[0], &pair[1]));
            for place in 0..2 {
                prop_assert!(shares.iter().any(|share| share.places.contains(&place)));
            }
        }
    }
}
