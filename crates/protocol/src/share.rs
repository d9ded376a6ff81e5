//! The transactions of one payload that touch one resolver's keys, as they travel.
//!
//! The proxy takes the common prefix out of each transaction's writes, and lays all ranges in one buffer, which the
//! resolver cuts up without copying.

use std::{borrow::Cow, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    ConflictRange, ConflictRanges, ConflictRangesBuilder, Key, PrefixedRanges, Version,
    Versionstamp,
    bounded::{BoundedAdd, KeyDigest},
    codec::{self, DecodeError},
    conflict::unpack_all,
    messages::resolver::{Footprint, Values},
};

/// What a proxy asks a resolver about one transaction. [`Footprint`] explains the fields.
#[derive(Clone, Debug, Default)]
pub struct Check {
    /// In its payload.
    pub place: u16,
    pub read_version: Option<Version>,
    pub holds_turn: bool,
    pub sender: u64,
    pub values: Values,
    pub reads: ConflictRanges,
    pub writes: ConflictRanges,
    pub unlisted: ConflictRanges,
    pub added: ConflictRanges,
    pub reads_meet_unlisted: bool,
    /// For the sequencer, and so in no share.
    pub bounded_adds: Vec<BoundedAdd<KeyDigest>>,
    /// It counts as writing every key that begins with one of these and then its versionstamp.
    pub stamped_prefixes: Vec<Key>,
}

#[derive(Serialize, Deserialize)]
struct Share {
    headers: Vec<Header>,
    /// For each transaction: its unlisted writes, its added keys, its reads, the prefix of its writes, and their suffixes.
    ranges: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Header {
    place: u16,
    read_version: Option<Version>,
    /// The sender and the values of a transaction that holds a turn.
    turn: Option<(u64, Values)>,
    /// Of its five parts of [`Share::ranges`].
    lengths: [usize; 5],
    stamped_bytes: usize,
    reads_meet_unlisted: bool,
}

pub fn encode(checks: &[Check]) -> Bytes {
    let bytes = checks.iter().map(|check| check.reads.packed().len() + check.writes.packed().len());
    let mut ranges = ConflictRangesBuilder::with_capacity(bytes.sum());
    let mut headers = Vec::with_capacity(checks.len());
    for check in checks {
        let Check { place, read_version, ref reads, ref writes, ref stamped_prefixes, .. } = *check;
        let bounds = writes.iter().flat_map(ConflictRange::bounds);
        let bounds = bounds.chain(stamped_prefixes.iter().map(|prefix| &prefix[..]));
        let span_bytes = |prefix: &Key| 4 + 2 * (prefix.len() + Versionstamp::BYTES);
        let bytes = writes.packed().len() + stamped_prefixes.iter().map(span_bytes).sum::<usize>();
        let prefix = PrefixedRanges::prefix_of(bounds, bytes);

        ranges.extend(&check.unlisted);
        ranges.extend(&check.added);
        ranges.extend(reads);
        ranges.0.extend_from_slice(prefix);
        let suffixes_begin = ranges.len();
        writes.iter().for_each(|write| ranges.push(write.without_prefix(prefix.len())));
        let stamped_begin = ranges.len();
        for before in stamped_prefixes {
            let [begin, end] = [0, 1].map(|room| [room; Versionstamp::BYTES]);
            let rooms = ConflictRange::Span { begin: &begin, end: &end };
            ranges.push_prefixed(&before[prefix.len()..], rooms);
        }
        let [unlisted, added, reads] =
            [&check.unlisted, &check.added, reads].map(|it| it.packed().len());
        headers.push(Header {
            place,
            read_version,
            turn: check.holds_turn.then(|| (check.sender, check.values.clone())),
            lengths: [unlisted, added, reads, prefix.len(), ranges.len() - suffixes_begin],
            stamped_bytes: ranges.len() - stamped_begin,
            reads_meet_unlisted: check.reads_meet_unlisted,
        });
    }
    codec::encode(&Share { headers, ranges: ranges.0.into() }).into()
}

/// Each transaction's place in its payload, and its footprint, which is yet to be [stamped](Footprint::stamp).
pub fn decode(share: &[u8]) -> Result<Vec<(u16, Footprint)>, DecodeError> {
    use DecodeError::Malformed;
    let Share { headers, ranges: mut rest } = codec::decode(share)?;
    let mut cut = |length| (length <= rest.len()).then(|| rest.split_to(length)).ok_or(Malformed);
    let footprint =
        |Header { place, read_version, turn, lengths, stamped_bytes, reads_meet_unlisted }| {
            let [unlisted, added, reads, prefix, suffixes] = lengths;
            let (unlisted, added) = (cut(unlisted)?.try_into()?, cut(added)?.try_into()?);
            let reads = cut(reads)?.try_into()?;
            let (prefix, suffixes) = (cut(prefix)?, ConflictRanges::try_from(cut(suffixes)?)?);
            if !ends_with_rooms(&suffixes, stamped_bytes) {
                return Err(Malformed);
            }
            let (sender, values) = turn.map_or((None, Vec::new()), |it| (Some(it.0), it.1));
            let (holds_turn, writes) = (sender.is_some(), PrefixedRanges::new(prefix, suffixes));
            let writes = writes.ok_or(Malformed)?;
            let footprint = Footprint {
                read_version,
                holds_turn,
                sender,
                values,
                reads,
                writes,
                stamped_bytes,
                unlisted,
                added,
                reads_meet_unlisted,
            };
            Ok((place, footprint))
        };
    headers.into_iter().map(footprint).collect()
}

/// What a resolver records of `checks`, if their payload begins at `first`. For tests and models.
pub fn footprints(checks: &[Check], first: Versionstamp) -> Vec<Footprint> {
    let stamped = |(place, mut footprint): (u16, Footprint)| {
        footprint.stamp_as(Versionstamp { index: first.index + place, ..first });
        footprint
    };
    decode(&encode(checks)).expect("just encoded").into_iter().map(stamped).collect()
}

/// Whether the last `bytes` are whole spans, whose bounds differ only where a versionstamp will go.
fn ends_with_rooms(ranges: &ConflictRanges, bytes: usize) -> bool {
    let has_rooms = |range| match range {
        ConflictRange::Span { begin, end } => {
            let [begin, end] =
                [begin, end].map(<[u8]>::split_last_chunk::<{ Versionstamp::BYTES }>);
            begin.zip(end).is_some_and(|(begin, end)| begin.0 == end.0)
        }
        ConflictRange::Key(_) => false,
    };
    let Some(first) = ranges.packed().len().checked_sub(bytes) else { return false };
    bytes == 0
        || ranges.placed().any(|(_, offset)| offset == first)
            && unpack_all(&ranges.packed()[first..]).all(has_rooms)
}

impl Footprint {
    /// As turns and loads see it, to which a bounded add is a blind write, or for a turn's holder also a read.
    pub fn plain(&self) -> Cow<'_, Self> {
        if self.added.is_empty() {
            return Cow::Borrowed(self);
        }
        let with_added = |ranges: &ConflictRanges| self.added.iter().chain(ranges.iter()).collect();
        let reads = if self.holds_turn { with_added(&self.reads) } else { self.reads.clone() };
        let writes = with_added(&self.writes.expand()).into();
        Cow::Owned(Self { reads, writes, added: ConflictRanges::default(), ..self.clone() })
    }

    /// From now on it writes the keys that have one of the `stamps`, which are not empty, where its own will go.
    pub fn stamp(&mut self, stamps: Range<Versionstamp>) {
        if self.stamped_bytes == 0 {
            return;
        }
        let (suffixes, [begin, end]) =
            (self.writes.borrowed().suffixes, [stamps.start, stamps.end].map(|it| it.to_bytes()));
        let (plain, stamped) = suffixes.split_at(suffixes.len() - self.stamped_bytes);
        let mut ranges = ConflictRangesBuilder::with_capacity(suffixes.len());
        ranges.0.extend_from_slice(plain);
        for bound in unpack_all(stamped).map(ConflictRange::begin) {
            let before = &bound[..bound.len() - Versionstamp::BYTES];
            ranges.push_prefixed(before, ConflictRange::Span { begin: &begin, end: &end });
        }
        self.writes.replace_suffixes(ranges.finish());
    }

    /// From now on it writes the keys of its own versionstamp.
    pub fn stamp_as(&mut self, own: Versionstamp) {
        self.stamp(own..Versionstamp { index: own.index + 1, ..own });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checks() -> [Check; 2] {
        let keys = ConflictRanges::from_iter([ConflictRange::Key(b"key")]);
        [(0, true), (3, false)].map(|(place, holds_turn)| {
            let (reads, writes, stamped_prefixes) =
                (keys.clone(), keys.clone(), vec!["kin".into()]);
            Check {
                place,
                holds_turn,
                sender: 7,
                reads,
                writes,
                stamped_prefixes,
                ..Check::default()
            }
        })
    }

    #[test]
    fn a_footprint_has_its_sender_if_it_holds_a_turn_and_the_last_stamp_that_it_was_given() {
        let mut decoded = decode(&encode(&checks())).unwrap();
        let senders = decoded.iter().map(|(place, it)| (*place, it.sender));
        assert_eq!(Vec::from_iter(senders), [(0, Some(7)), (3, None)]);

        let stamp = |index| Versionstamp { version: Version(9), index };
        let (_, footprint) = &mut decoded[1];
        footprint.stamp(stamp(0)..stamp(100));
        footprint.stamp_as(stamp(4));
        let [begin, end] = [4, 5].map(|index| [&b"kin"[..], &stamp(index).to_bytes()].concat());
        let writes = [ConflictRange::Key(b"key"), ConflictRange::Span { begin: &begin, end: &end }];
        assert!(footprint.writes.expand().iter().eq(writes));
    }

    #[test]
    fn a_share_with_any_wrong_length_is_malformed() {
        let whole = || codec::decode::<Share>(&encode(&checks())).unwrap();
        for length in 0..whole().ranges.len() {
            let share = Share { ranges: whole().ranges.slice(..length), ..whole() };
            assert!(decode(&codec::encode(&share)).is_err());
        }
        for stamped_bytes in (1..100).filter(|it| *it != whole().headers[1].stamped_bytes) {
            let mut share = whole();
            share.headers[1].stamped_bytes = stamped_bytes;
            assert!(decode(&codec::encode(&share)).is_err());
        }
        let mut share = whole();
        share.headers[1].lengths = [usize::MAX; 5];
        assert!(decode(&codec::encode(&share)).is_err());
    }
}
