//! Mapped ranges: a range of index entries, each with the records that it points at.
//!
//! FoundationDB follows the entries on a storage server. Here the client does, with many reads at
//! once, which costs a round trip more and needs nothing from the cluster.

use std::{cell::LazyCell, sync::Arc};

use futures::future::try_join_all;
use ledgerline_client::{Key, KeyRange, Page, Scan, Transaction, Value, key_after};
use ledgerline_layers::{
    packed_elements,
    tuple::{self, pack, unpack},
};

use crate::{
    answer::{Answer, MappedRow},
    attempt::Attempt,
    error::{Code, Result},
    range::RangeRead,
};

const LOOKUPS_AT_ONCE: usize = 128;
/// A batch ends once its records reach this size.
const BATCH_BYTES: usize = 1 << 20;

/// Turns an index entry into the key, or the prefix, of its records.
#[derive(Debug, PartialEq)]
pub struct Mapper {
    parts: Vec<Part>,
    /// The template ended in `{...}`.
    is_prefix: bool,
}

#[derive(Debug, PartialEq)]
enum Part {
    /// One packed element.
    Literal(Vec<u8>),
    /// `{K[n]}`
    KeyElement(usize),
    /// `{V[n]}`
    ValueElement(usize),
}

impl Mapper {
    /// `template` is a packed tuple.
    pub fn parse(template: &[u8]) -> Result<Self> {
        let mut mapper = Self { parts: Vec::new(), is_prefix: false };
        for element in packed_elements(template).ok_or(Code::MAPPER_NOT_TUPLE)? {
            if mapper.is_prefix {
                return Err(Code::MAPPER_RANGE_NOT_LAST);
            }
            let text = &text_of(element)[..];
            let unescaped = unescape(text);
            let part = match text {
                // As in FoundationDB, an escaped string comes out as a byte string.
                _ if unescaped != text => Part::Literal(pack(&unescaped)),
                [b'{', b'K', b'[', index @ .., b']', b'}'] => Part::KeyElement(number(index)?),
                [b'{', b'V', b'[', index @ .., b']', b'}'] => Part::ValueElement(number(index)?),
                b"{...}" => {
                    mapper.is_prefix = true;
                    continue;
                }
                _ => Part::Literal(element.into()),
            };
            mapper.parts.push(part);
        }
        Ok(mapper)
    }

    /// Where the records of the entry with this key and value are.
    fn map(&self, key: &[u8], value: &[u8]) -> Result<KeyRange> {
        // Elements are copied as they are, and only from a side that the mapper names.
        let (key, value) =
            (LazyCell::new(|| packed_elements(key)), LazyCell::new(|| packed_elements(value)));
        let pick = |tuple: &Option<Vec<&[u8]>>, index: usize, not_tuple: Code| {
            let element = tuple.as_ref().ok_or(not_tuple)?.get(index);
            element.map(|element| element.to_vec()).ok_or(Code::MAPPER_BAD_INDEX)
        };
        let mut mapped = Vec::new();
        for part in &self.parts {
            match *part {
                Part::Literal(ref packed) => mapped.extend(packed),
                Part::KeyElement(index) => mapped.extend(pick(&key, index, Code::KEY_NOT_TUPLE)?),
                Part::ValueElement(index) => {
                    mapped.extend(pick(&value, index, Code::VALUE_NOT_TUPLE)?)
                }
            }
        }
        Ok(if self.is_prefix { KeyRange::prefix(&mapped) } else { KeyRange::single(&mapped) })
    }
}

/// What a packed string or byte string holds. Other elements give nothing.
fn text_of(element: &[u8]) -> Vec<u8> {
    let bytes = || unpack::<tuple::Bytes<'_>>(element).map(tuple::Bytes::into_owned);
    unpack::<String>(element).map(String::into_bytes).or_else(|_| bytes()).unwrap_or_default()
}

fn number(digits: &[u8]) -> Result<usize> {
    str::from_utf8(digits).ok().and_then(|text| text.parse().ok()).ok_or(Code::MAPPER_BAD_INDEX)
}

/// `{{` and `}}` stand for single braces.
fn unescape(mut text: &[u8]) -> Vec<u8> {
    let mut plain = Vec::new();
    while let [first, rest @ ..] = text {
        plain.push(*first);
        text = rest.strip_prefix(&[*first]).filter(|_| b"{}".contains(first)).unwrap_or(rest);
    }
    plain
}

/// Reads one batch. As in FoundationDB, it cannot read the transaction's own writes: a batch ends
/// before the first entry that would, and one that begins there fails.
pub fn read(
    client: Transaction,
    attempt: Arc<Attempt>,
    read: RangeRead,
    mapper: Mapper,
) -> impl Future<Output = Result<Answer>> + Send + 'static {
    let (asked, reverse) = (read.between_pivots(), read.reverse);
    let index = client.get_range(read.into_scan());
    async move {
        let Page { rows: entries, more } = index.await?;
        let (mut rows, mut bytes) = (Vec::<MappedRow<_>>::new(), 0);
        for entries in entries.chunks(LOOKUPS_AT_ONCE) {
            if bytes >= BATCH_BYTES {
                break;
            }
            let ranges = entries.iter().map(|(key, value)| mapper.map(key, value));
            let ranges = ranges.collect::<Result<Vec<_>>>()?;
            // These reads start late, and must not become part of the next attempt.
            let lookups = attempt.unless_ended(|| {
                Vec::from_iter(ranges.iter().map(|range| client.get_range(Scan::from(range))))
            })?;
            let pages = try_join_all(lookups).await?;
            for ((entry, range), page) in entries.iter().cloned().zip(ranges).zip(pages) {
                bytes +=
                    page.rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();
                rows.push(MappedRow { entry, range, records: page.rows });
            }
        }
        let has_more = |count: usize| more || count < entries.len();
        let touches_writes = |count: usize| {
            let index = covered(asked.clone(), &entries[..count], has_more(count), reverse);
            client.has_written(&index)
                || rows[..count].last().is_some_and(|row| client.has_written(&row.range))
        };
        match (rows.len().min(1)..=rows.len()).find(|&count| touches_writes(count)) {
            Some(0 | 1) => return Err(Code::MAPPED_RANGE_READS_WRITES),
            Some(count) => rows.truncate(count - 1),
            None => {}
        }
        let more = has_more(rows.len());
        Ok(Answer::mapped_rows(rows, more))
    }
}

/// The part of the index that a batch has covered. Selectors may have led it beyond `asked`.
fn covered(asked: KeyRange, entries: &[(Key, Value)], more: bool, reverse: bool) -> KeyRange {
    let (Some((first, _)), Some((last, _))) = (entries.first(), entries.last()) else {
        return asked;
    };
    let (begin, end) = (first.min(last).clone(), key_after(first.max(last)));
    KeyRange::new(
        if more && reverse { begin } else { begin.min(asked.begin) },
        if more && !reverse { end } else { end.max(asked.end) },
    )
}

#[cfg(test)]
mod tests {
    use ledgerline_layers::tuple::TuplePack;

    use super::*;

    fn check(template: impl TuplePack, expected: Result<KeyRange>) {
        let entry = pack(&("index", ("nested", 1), -7));
        let mapped = Mapper::parse(&pack(&template)).and_then(|m| m.map(&entry, b"\xfe"));
        assert_eq!(mapped, expected);
    }

    #[test]
    fn templates_pick_elements_of_the_entry() {
        check(("row", "{K[2]}", 5), Ok(KeyRange::single(&pack(&("row", -7, 5)))));
        check(("{K[1]}", "{...}"), Ok(KeyRange::prefix(&pack(&(("nested", 1),)))));
        check(("{{K[1]}}",), Ok(KeyRange::single(&pack(&b"{K[1]}".to_vec()))));
        check(("{K[3]}",), Err(Code::MAPPER_BAD_INDEX));
        check(("{K[-1]}",), Err(Code::MAPPER_BAD_INDEX));
        check(("{V[0]}",), Err(Code::VALUE_NOT_TUPLE));
        check(("{...}", "last"), Err(Code::MAPPER_RANGE_NOT_LAST));
        assert_eq!(Mapper::parse(b"\xfe"), Err(Code::MAPPER_NOT_TUPLE));
    }

    #[test]
    fn no_depth_of_nesting_overflows_the_stack() {
        let (unclosed, key) = ([0x05; 100_000], pack(&("index", 1)));
        let closed = [[0x05; 50_000], [0x00; 50_000]].concat();
        let map = |template, value| Mapper::parse(&pack(&(template,)))?.map(&key, value);
        assert_eq!(map("{K[1]}", &unclosed), Ok(KeyRange::single(&pack(&1))));
        assert_eq!(map("{V[0]}", &unclosed), Err(Code::VALUE_NOT_TUPLE));
        assert_eq!(map("{V[0]}", &closed), Ok(KeyRange::single(&closed)));
        assert_eq!(Mapper::parse(&unclosed), Err(Code::MAPPER_NOT_TUPLE));
        assert!(Mapper::parse(&closed).is_ok());
    }

    #[test]
    fn elements_keep_the_bytes_that_their_binding_gave_them() {
        // 2^64 - 1 and its negative, as FoundationDB's Python binding packs them.
        for id in [[&[0x1d, 8][..], &[0xff; 8]].concat(), [&[0x0b, !8][..], &[0; 8]].concat()] {
            let mapper = Mapper::parse(&[&id[..], &pack(&"{K[0]}")].concat()).unwrap();
            assert_eq!(mapper.map(&id, b""), Ok(KeyRange::single(&id.repeat(2))));
        }
    }
}
