//! The proxy's part in [early reads](ledgerline_protocol::early_reads): it takes probes to the
//! resolvers, and tells those of the mutations that a commit's conflict ranges leave out.

use std::time::Duration;

use futures::future::join_all;
use ledgerline_protocol::{
    ConflictRange, ConflictRanges, ConflictRangesBuilder, KEYSPACE_END, Mutation, Mutations,
    early_reads::{Probes, Proof},
    messages::resolver::Prove,
    prefix_end,
};
use ledgerline_runtime::{probe, provoke};

use super::{Proxy, read_version::Reader};

/// Early reads reach storage before admission. A request that was held for this long gets no proof,
/// so that its client stops making them.
const HELD_MAX: Duration = Duration::from_millis(10);
/// A round's probes beyond this get no proof. Nor do those for a resolver that has this much unread.
const ROUND_BYTES_MAX: usize = 128 << 10;
/// Beyond this, one span stands for all of a transaction's unlisted writes.
const UNLISTED_BYTES_MAX: usize = 1 << 10;
const SPAN_BOUND_BYTES_MAX: usize = 128;

impl Proxy {
    /// Asks the resolvers now. The future has the proofs, each with its reader's place in `round`.
    pub(super) fn prove(
        &self,
        round: &mut [Reader],
    ) -> impl Future<Output = Vec<(usize, Proof)>> + use<> {
        let (asked, map) = (self.take_probes(round), self.routes.map.borrow());
        let calls =
            map.resolvers.iter().enumerate().filter_map(|(partition, (range, resolver))| {
                let own = asked.iter().map(|(_, probes)| probes).enumerate();
                let own =
                    own.filter(|(_, probes)| map.partitions.has_any(partition, &probes.ranges));
                let (places, probes): (Vec<_>, Vec<_>) =
                    own.map(|(at, it)| (at, it.clone())).unzip();
                let request = (!probes.is_empty()).then(|| Prove {
                    generation: self.id(),
                    range: range.clone(),
                    probes,
                })?;
                let reply =
                    (resolver.unsent_bytes() < ROUND_BYTES_MAX).then(|| resolver.call(&request));
                Some(async move { (places, async { reply?.await.ok() }.await.unwrap_or_default()) })
            });
        let replies = join_all(calls);
        let mut proofs = Vec::from_iter(asked.iter().map(|&(at, _)| (at, Proof::UNOPPOSED)));
        async move {
            for (places, reply) in replies.await {
                let mut reply = reply.into_iter();
                for place in places {
                    let (_, proof) = &mut proofs[place];
                    *proof = proof.and(reply.next().unwrap_or_default());
                }
            }
            proofs
        }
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
/// Versionstamped keys are left out, since resolvers always hear of those.
///
/// It takes one pass, and counts on no order. A client lists its writes in the order of its
/// mutations, and then there are none.
pub fn unlisted_writes(mutations: &Mutations, writes: &ConflictRanges) -> ConflictRanges {
    let mut listed = writes.iter().peekable();
    let written = mutations.iter().filter_map(Mutation::written);
    let mut unlisted = written.filter(|range| listed.next_if_eq(range).is_none());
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

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{MutationKind, MutationsBuilder};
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

    proptest! {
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
            let unlisted = unlisted_writes(&mutations, &writes);
            prop_assert!(unlisted.packed().len() <= UNLISTED_BYTES_MAX);
            prop_assert!(!unlisted.iter().any(|range| range.reaches(KEYSPACE_END)));
            let all = mutations.iter().filter_map(Mutation::written);
            for written in all.clone().map(ConflictRange::to_key_range) {
                let mut told = writes.iter().chain(unlisted.iter()).map(ConflictRange::to_key_range);
                prop_assert!(told.any(|it| it.begin <= written.begin && written.end <= it.end));
            }
            prop_assert!(unlisted_writes(&mutations, &all.collect()).is_empty());
        }
    }
}
