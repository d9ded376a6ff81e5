//! The proxy's part in [early reads](ledgerline_protocol::early_reads): it takes probes to the
//! resolvers, and tells those of the mutations that a commit's conflict ranges leave out.

use std::{cell::LazyCell, pin::Pin, time::Duration};

use futures::future::{MaybeDone, join_all, maybe_done};
use ledgerline_protocol::{
    ConflictRange, ConflictRanges, ConflictRangesBuilder, KEYSPACE_END, KeyRange, Mutation,
    MutationKind, Mutations, Version,
    bounded::BoundedAdd,
    early_reads::{Probes, Proof},
    messages::resolver::Prove,
    prefix_end,
    tenants::KeySet,
};
use ledgerline_rpc::{Peer, PendingReply};
use ledgerline_runtime::{Runtime, probe, provoke};

use super::{Proxy, read_version::Reader, shares::Partitions};

/// Early reads reach storage before admission. A request that was held for this long gets no proof,
/// so that its client stops making them.
const HELD_MAX: Duration = Duration::from_millis(10);
/// A round's probes beyond this get no proof. Nor do those for a resolver that has this much unread.
const ROUND_BYTES_MAX: usize = 128 << 10;
/// Beyond this, one span stands for all of a transaction's unlisted writes. That keeps a bulk load cheap for the resolvers,
/// but aborts the bounded adds to every key in it.
const UNLISTED_BYTES_MAX: usize = 16 << 10;
const SPAN_BOUND_BYTES_MAX: usize = 128;
/// So many mutations are looked for among conflict ranges that have been sorted, which takes a few milliseconds.
const SEARCHES_MAX: usize = 16 << 10;

/// A round's probes, on their way to the resolvers and back.
pub(super) struct Proving {
    /// For each reader, with a bit for each range that some resolver was to be asked about.
    proofs: Vec<Proof>,
    /// For each resolver, whose probes it was given: a reader's place in the round, and the ranges' places.
    given: Vec<Vec<(usize, u128)>>,
    replies: Vec<MaybeDone<PendingReply<Vec<Proof>>>>,
}

impl Proving {
    /// Each reader's proof for `read_version`, from the resolvers that answer within `wait`.
    pub async fn finish(
        mut self,
        runtime: &Runtime,
        wait: Duration,
        read_version: Version,
    ) -> Vec<Proof> {
        _ = runtime.timeout(wait, join_all(&mut self.replies)).await;
        for (given, mut reply) in self.given.into_iter().zip(self.replies) {
            let reply = Pin::new(&mut reply).take_output().and_then(Result::ok);
            let mut answers = reply.into_iter().flatten();
            for (reader, places) in given {
                let own = answers.next().unwrap_or_default().widened(places, read_version);
                self.proofs[reader] = self.proofs[reader].and(own);
            }
        }
        self.proofs
    }
}

impl Partitions {
    /// For each partition, the permitted `probes` that have a key in it, if any, and a bit for each one's place.
    pub fn divide(&self, probes: &Probes) -> Vec<Option<(Probes, u128)>> {
        let count = probes.ranges.iter().count();
        assert!(count <= Probes::RANGES_MAX, "a probe has no bit");
        if self.0.len() == 1 && count > 0 {
            return vec![Some((probes.clone(), u128::MAX >> (Probes::RANGES_MAX - count)))];
        }
        let mut parts = vec![(ConflictRangesBuilder::default(), 0); self.0.len()];
        for (place, range) in probes.ranges.iter().enumerate() {
            for (ranges, places) in &mut parts[self.index_of(range)] {
                ranges.push(range);
                *places |= 1 << place;
            }
        }
        let finish = |(ranges, places): (ConflictRangesBuilder, u128)| {
            (places != 0).then(|| (Probes { base: probes.base, ranges: ranges.finish() }, places))
        };
        parts.into_iter().map(finish).collect()
    }
}

impl Proxy {
    /// Asks the resolvers now, each about the ranges that touch its keys.
    pub(super) fn prove(&self, round: &mut [Reader]) -> Proving {
        let (asked, map) = (self.take_probes(round), self.routes.map.borrow());
        let mut proofs = vec![Proof::default(); round.len()];
        let mut parts = vec![(Vec::new(), Vec::new()); map.resolvers.len()];
        for (reader, probes) in asked {
            proofs[reader].checked = Proof::UNOPPOSED.checked;
            for (part, own) in parts.iter_mut().zip(map.partitions.divide(&probes)) {
                let Some((probes, places)) = own else { continue };
                proofs[reader].unwritten |= places;
                part.extend([((reader, places), probes)]);
            }
        }
        let ask = |((given, probes), (range, resolver)): ((_, Vec<_>), &(KeyRange, Peer))| {
            let request = Prove { generation: self.id(), range: range.clone(), probes };
            match !request.probes.is_empty() && resolver.unsent_bytes() < ROUND_BYTES_MAX {
                true => (given, maybe_done(resolver.call(&request))),
                false => (given, MaybeDone::Done(Ok(Vec::new()))),
            }
        };
        let (given, replies) = parts.into_iter().zip(&map.resolvers).map(ask).unzip();
        Proving { proofs, given, replies }
    }

    /// The smallest come first, so that a client that floods loses its own proofs before others'.
    fn take_probes(&self, round: &mut [Reader]) -> Vec<(usize, Probes)> {
        let (now, mut asked) = (self.host.runtime.now(), Vec::new());
        for (place, reader) in round.iter_mut().enumerate() {
            let probes = std::mem::take(&mut reader.probes);
            if !probes.ranges.is_empty() && now - reader.arrival < HELD_MAX {
                asked.push((place, probes));
            }
        }
        asked.sort_by_key(|(_, probes)| probes.ranges.packed().len());
        let mut bytes = 0;
        asked.retain(|(_, probes)| {
            bytes += probes.ranges.packed().len();
            bytes <= ROUND_BYTES_MAX
        });
        asked
    }
}

/// Ranges that hold every key which `mutations` change outside `writes`, and perhaps others.
/// Versionstamped keys and bounded adds are left out, since resolvers always hear of those.
///
/// It takes one pass, and counts on no order. A client lists its writes in the order of its
/// mutations, or sorts them if they are many, and then there are none.
pub fn unlisted_writes(
    mutations: &Mutations,
    writes: &ConflictRanges,
    bounded_adds: &[BoundedAdd],
) -> ConflictRanges {
    let (mut listed, mut searches) = (writes.iter().peekable(), 0..SEARCHES_MAX);
    let sorted = LazyCell::new(|| {
        let are_many = writes.iter().nth(ConflictRanges::UNORDERED_MAX).is_some();
        Vec::from_iter(writes.iter().take_while(|_| are_many))
    });
    let mut is_sorted_in = |range: ConflictRange| {
        let find = |_| sorted.get(sorted.partition_point(|it| !it.reaches(range.begin())));
        searches.next().and_then(find) == Some(&range)
    };
    let is_bounded = |Mutation { kind, key, .. }| {
        kind == MutationKind::Add && bounded_adds.binary_search_by_key(&key, |it| &it.key).is_ok()
    };
    let mut unlisted = mutations.iter().filter_map(|mutation| {
        let range = mutation.written()?;
        (listed.next_if_eq(&range).is_none() && !is_bounded(mutation) && !is_sorted_in(range))
            .then_some(range)
    });
    let mut ranges = ConflictRangesBuilder::default();
    loop {
        let Some(range) = unlisted.next() else { return ranges.finish() };
        ranges.push(range);
        if ranges.len() > UNLISTED_BYTES_MAX || provoke("proxy: made one span of unlisted writes") {
            break;
        }
    }
    probe("proxy: had many unlisted writes");
    let first = ranges.finish();
    let (mut low, mut high) = (KEYSPACE_END, &[][..]);
    for bound in first.iter().flat_map(ConflictRange::bounds) {
        (low, high) = (low.min(bound), high.max(bound));
    }
    for bound in unlisted.flat_map(ConflictRange::bounds) {
        (low, high) = (low.min(bound), high.max(bound));
    }
    let [begin, last] = [low, high].map(|it| &it[..it.len().min(SPAN_BOUND_BYTES_MAX)]);
    let end = prefix_end(last);
    [ConflictRange::Span { begin, end: end.as_deref().unwrap_or(KEYSPACE_END) }]
        .into_iter()
        .collect()
}

/// A span that stands for a tenant's unlisted writes must not abort the bounded adds of those between its prefixes.
pub(super) fn within(unlisted: ConflictRanges, writable: &KeySet) -> ConflictRanges {
    let (Some(span @ ConflictRange::Span { .. }), 1) =
        (unlisted.iter().next(), unlisted.iter().count())
    else {
        return unlisted;
    };
    let span = span.to_key_range();
    let parts = Vec::from_iter(writable.ranges().iter().filter_map(|own| own.intersection(&span)));
    parts.iter().filter_map(|it| ConflictRange::between(&it.begin, &it.end)).collect()
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Key, MutationsBuilder};
    use proptest::{collection, prelude::*};

    use super::*;

    fn key() -> impl Strategy<Value = Vec<u8>> {
        let run =
            (proptest::sample::select(vec![0, 1, 0xff]), prop_oneof![0..3usize, 126..131usize]);
        collection::vec(run, 0..3)
            .prop_map(|runs| {
                Vec::from_iter(runs.into_iter().flat_map(|(it, count)| vec![it; count]))
            })
            .prop_filter("a stored key", |key| &key[..] < KEYSPACE_END)
    }

    fn range((begin, end): &(Vec<u8>, Vec<u8>)) -> ConflictRange<'_> {
        if begin < end { ConflictRange::Span { begin, end } } else { ConflictRange::Key(begin) }
    }

    /// A span for all of them would abort the bounded adds to every key between.
    #[test]
    fn writes_that_a_client_has_sorted_are_found() {
        let keys = Vec::from_iter((0..2000u16).map(u16::to_le_bytes));
        let mutations = keys.iter().map(|key| Mutation::new(MutationKind::Set, key, b"")).collect();
        let writes = ConflictRanges::from_iter(keys[1..].iter().map(|it| ConflictRange::Key(it)));
        let unlisted = unlisted_writes(&mutations, &writes.ordered_if_many(), &[]);
        assert_eq!(Vec::from_iter(unlisted.iter()), [ConflictRange::Key(&keys[0])]);
    }

    proptest! {
        #[test]
        fn a_range_is_proven_unless_it_is_written_or_one_of_its_own_resolvers_is_behind(
            mut begins in collection::btree_set(key(), 0..12),
            behind in collection::btree_set(0..12usize, 0..3),
            write in (key(), key()),
            reads in collection::vec((key(), key()), 0..=Probes::RANGES_MAX),
        ) {
            begins.insert(Vec::new());
            let partitions = Partitions(begins.into_iter().map(Key::from).collect());
            let keys_of = |at: usize| {
                let end = partitions.0.get(at + 1).map_or(KEYSPACE_END, |end| end);
                ConflictRange::Span { begin: &partitions.0[at], end }
            };
            let (base, version, write) = (Version(1), Version(3), range(&write));
            let probes = Probes { base, ranges: reads.iter().map(range).collect() };
            let mut proof = Proof::UNOPPOSED;
            for (at, own) in partitions.divide(&probes).into_iter().enumerate() {
                let Some((own, places)) = own else { continue };
                prop_assert!(own.ranges.iter().all(|it| it.intersects(keys_of(at))));
                let is_seen = |read| write.intersects(keys_of(at)) && write.intersects(read);
                let bits = own.ranges.iter().zip(0..).map(|(it, at)| u128::from(!is_seen(it)) << at);
                let checked = if behind.contains(&at) { Version(2) } else { version };
                proof = proof.and(Proof { checked, unwritten: bits.sum() }.widened(places, version));
            }
            for (place, read) in probes.ranges.iter().enumerate() {
                let mut late = behind.range(..partitions.0.len());
                let is_spoilt = write.intersects(read) || late.any(|&at| read.intersects(keys_of(at)));
                prop_assert_eq!(proof.holds(place, base, version), !is_spoilt);
            }
        }

        #[test]
        fn every_mutation_is_in_a_listed_or_an_unlisted_write(
            drawn in collection::vec((key(), key(), any::<bool>()), 0..30),
        ) {
            let (mut mutations, mut writes) = (MutationsBuilder::default(), Vec::new());
            for (key, end, is_listed) in &drawn {
                let kind = if key < end { MutationKind::ClearRange } else { MutationKind::Set };
                let mutation = Mutation::new(kind, key, end);
                mutations.push(mutation);
                writes.extend(mutation.written().filter(|_| *is_listed));
            }
            let (mutations, writes) = (mutations.finish(), ConflictRanges::from_iter(writes));
            let unlisted = unlisted_writes(&mutations, &writes, &[]);
            prop_assert!(unlisted.packed().len() <= UNLISTED_BYTES_MAX);
            prop_assert!(!unlisted.iter().any(|range| range.reaches(KEYSPACE_END)));
            let all = mutations.iter().filter_map(Mutation::written);
            for written in all.clone().map(ConflictRange::to_key_range) {
                let mut told = writes.iter().chain(unlisted.iter()).map(ConflictRange::to_key_range);
                prop_assert!(told.any(|it| it.begin <= written.begin && written.end <= it.end));
            }
            prop_assert!(unlisted_writes(&mutations, &all.collect(), &[]).is_empty());
        }
    }
}
