//! The transactions of one payload that touch one resolver's keys, as they travel.
//!
//! There are many proxies, but every byte of every share passes through the one sequencer, and
//! mostly goes to one resolver. So the proxy does the work: it takes the common prefix out of each
//! transaction's writes, and lays all ranges in one buffer, with room for the versionstamps. The
//! resolver fills those in, and cuts the buffer up without copying.

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use crate::{
    ConflictRange, ConflictRanges, ConflictRangesBuilder, Key, Mutation, PrefixedRanges, Version,
    Versionstamp,
    codec::{self, DecodeError},
    messages::resolver::Footprint,
};

/// What a proxy asks a resolver about one transaction. [`Footprint`] explains the fields.
#[derive(Clone, Debug, Default)]
pub struct Check {
    /// In its payload.
    pub place: u16,
    pub read_version: Option<Version>,
    pub holds_turn: bool,
    pub sender: u64,
    pub reads: ConflictRanges,
    pub writes: ConflictRanges,
    pub unlisted: ConflictRanges,
    /// The valid templates of the versionstamped keys that it writes.
    pub stamped_keys: Vec<Key>,
    /// It counts as writing every key that begins with one of these and then its versionstamp.
    pub stamped_prefixes: Vec<Key>,
}

#[derive(Serialize, Deserialize)]
struct Share {
    headers: Vec<Header>,
    /// For each versionstamp, the place of its transaction and its offset in `ranges`.
    stamps: Vec<(u16, usize)>,
    /// For each transaction: its unlisted writes, its reads, the prefix of its writes, and their suffixes. Then, in
    /// eight bytes each, the senders of those that hold a turn. Older proxies leave those out, and
    /// older resolvers stop before them.
    ranges: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Header {
    place: u16,
    read_version: Option<Version>,
    holds_turn: bool,
    /// Of its four parts of [`Share::ranges`].
    lengths: [usize; 4],
}

pub fn encode(checks: &[Check]) -> Bytes {
    let bytes = checks.iter().map(|check| check.reads.packed().len() + check.writes.packed().len());
    let mut ranges = ConflictRangesBuilder::with_capacity(bytes.sum());
    let (mut headers, mut stamps) = (Vec::with_capacity(checks.len()), Vec::new());
    for check in checks {
        let Check { place, read_version, holds_turn, ref reads, ref writes, .. } = *check;
        let Check { stamped_keys, stamped_prefixes, .. } = check;
        let templates =
            stamped_keys.iter().map(|key| Mutation::stamp_template(key).expect("it is valid"));
        let bounds = writes.iter().flat_map(ConflictRange::bounds);
        let bounds = bounds.chain(templates.clone().map(|(key, offset)| &key[..offset]));
        let bounds = bounds.chain(stamped_prefixes.iter().map(|prefix| &prefix[..]));
        // A template is four bytes longer than its key, just as a packed key is.
        let bytes = writes.packed().len() + stamped_keys.iter().map(Key::len).sum::<usize>();
        let span_bytes = |prefix: &Key| 4 + 2 * (prefix.len() + Versionstamp::BYTES);
        let bytes = bytes + stamped_prefixes.iter().map(span_bytes).sum::<usize>();
        let prefix = PrefixedRanges::prefix_of(bounds, bytes);

        ranges.extend(&check.unlisted);
        ranges.extend(reads);
        ranges.0.extend_from_slice(prefix);
        let suffixes_begin = ranges.len();
        writes.iter().for_each(|write| ranges.push(write.without_prefix(prefix.len())));
        for (key, offset) in templates {
            ranges.push(ConflictRange::Key(&key[prefix.len()..]));
            stamps.push((place, ranges.len() - (key.len() - offset)));
        }
        // From the transaction's versionstamp up to that of the next.
        for before in stamped_prefixes.iter().map(|before| &before[prefix.len()..]) {
            let [begin, end] = [0, 1].map(|room| [before, &[room; Versionstamp::BYTES]].concat());
            ranges.push(ConflictRange::Span { begin: &begin, end: &end });
            let last_room = ranges.len() - Versionstamp::BYTES;
            stamps.extend([(place, last_room - end.len()), (place + 1, last_room)]);
        }
        let [unlisted, reads] = [&check.unlisted, reads].map(|it| it.packed().len());
        let lengths = [unlisted, reads, prefix.len(), ranges.len() - suffixes_begin];
        headers.push(Header { place, read_version, holds_turn, lengths });
    }
    for holder in checks.iter().filter(|check| check.holds_turn) {
        ranges.0.extend_from_slice(&holder.sender.to_le_bytes());
    }
    codec::encode(&Share { headers, stamps, ranges: ranges.0.into() }).into()
}

/// Hands `take` each transaction's index in its batch, and its footprint. `first` is the
/// versionstamp of the payload's first transaction.
pub fn decode(
    share: &[u8],
    first: Versionstamp,
    mut take: impl FnMut(u16, Footprint),
) -> Result<(), DecodeError> {
    use DecodeError::Malformed;
    let Share { headers, stamps, ranges } = codec::decode(share)?;
    let index_of = |place| first.index.checked_add(place).ok_or(Malformed);
    let mut ranges = BytesMut::from(ranges);
    for (place, offset) in stamps {
        let room = ranges.get_mut(offset..).and_then(<[u8]>::first_chunk_mut).ok_or(Malformed)?;
        *room = Versionstamp { index: index_of(place)?, ..first }.to_bytes();
    }
    let mut rest = ranges.freeze();
    let end = headers.iter().flat_map(|header| header.lengths).fold(0, usize::saturating_add);
    let senders = rest.split_off(end.min(rest.len()));
    let mut senders = senders.as_chunks().0.iter().map(|bytes| u64::from_le_bytes(*bytes));
    let mut cut = |length| (length <= rest.len()).then(|| rest.split_to(length)).ok_or(Malformed);
    for Header { place, read_version, holds_turn, lengths } in headers {
        let [unlisted, reads, prefix, suffixes] = lengths;
        let unlisted = cut(unlisted)?.try_into()?;
        let reads = cut(reads)?.try_into()?;
        let writes = PrefixedRanges::new(cut(prefix)?, cut(suffixes)?.try_into()?);
        let writes = writes.ok_or(Malformed)?;
        let sender = if holds_turn { senders.next() } else { None };
        let footprint = Footprint { read_version, holds_turn, sender, reads, writes, unlisted };
        take(index_of(place)?, footprint);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_senders_of_those_that_hold_a_turn_follow_the_ranges_and_may_be_missing() {
        let writes = ConflictRanges::from_iter([ConflictRange::Key(b"key")]);
        let checks = [(0, true), (1, false), (2, true)].map(|(place, holds_turn)| {
            let (sender, writes) = (7 + u64::from(place), writes.clone());
            Check { place, holds_turn, sender, writes, ..Check::default() }
        });
        let senders_in = |share: &[u8]| {
            let (first, mut senders) = (Versionstamp { version: Version(1), index: 0 }, Vec::new());
            let take = |_, footprint: Footprint| {
                assert!(footprint.writes.expand().iter().eq(writes.iter()));
                senders.push(footprint.sender);
            };
            decode(share, first, take).unwrap();
            senders
        };
        assert_eq!(senders_in(&encode(&checks)), [Some(7), None, Some(9)]);

        let mut older: Share = codec::decode(&encode(&checks)).unwrap();
        older.ranges.truncate(older.ranges.len() - 2 * size_of::<u64>());
        assert_eq!(senders_in(&codec::encode(&older)), [None; 3]);
    }

    #[test]
    fn a_share_of_any_length_has_all_its_ranges_or_is_malformed() {
        let keys = ConflictRanges::from_iter([ConflictRange::Key(b"key")]);
        let checks = [0, 1].map(|place| {
            let (reads, writes) = (keys.clone(), keys.clone());
            Check { place, holds_turn: true, sender: 7, reads, writes, ..Check::default() }
        });
        let mut share: Share = codec::decode(&encode(&checks)).unwrap();
        let end = share.ranges.len() - 2 * size_of::<u64>();
        let padded = Bytes::from([&share.ranges[..], &[0xff; 20]].concat());
        let first = Versionstamp { version: Version(1), index: 0 };
        for length in 0..=padded.len() {
            share.ranges = padded.slice(..length);
            let take = |place: u16, footprint: Footprint| {
                assert!(footprint.reads.iter().eq(keys.iter()));
                assert!(footprint.writes.expand().iter().eq(keys.iter()));
                let is_told = length >= end + usize::from(place + 1) * size_of::<u64>();
                assert_eq!(footprint.sender, is_told.then_some(7));
            };
            assert_eq!(decode(&codec::encode(&share), first, take).is_ok(), length >= end);
        }
        share.headers[1].lengths = [usize::MAX; 4];
        assert!(decode(&codec::encode(&share), first, |_, _| ()).is_err());
    }
}
