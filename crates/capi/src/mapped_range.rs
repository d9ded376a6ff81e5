//! Mapped ranges: a range of index entries, each with the records that it points at.
//!
//! FoundationDB follows the entries on a storage server. Here the client does, with many reads at
//! once, which costs a round trip more and needs nothing from the cluster.
//!
//! How large the records are shows only when they come, so a batch reads a little more than it
//! returns. It reads all as a snapshot, and then adds the conflict ranges of what it returns.

use std::{cell::LazyCell, collections::VecDeque, sync::Arc};

use futures::{
    TryFutureExt,
    future::{try_join, try_join_all},
};
use ledgerline_client::{
    Key, KeyRange, KeySelector, Page, Pending, Scan, SystemKeys, Transaction, Value, key_after,
};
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

/// The first lookups show how large records are, and so how many more the batch has room for.
const LOOKUPS_FIRST: usize = 8;
const LOOKUPS_AT_ONCE: usize = 128;
/// A lookup stops at so many times its share of the room. It goes on only if the batch reaches it.
const LOOKUP_SHARES: usize = 4;
/// A batch ends once its entries and records reach this size, whatever the limits.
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
    mut read: RangeRead,
    mapper: Mapper,
) -> impl Future<Output = Result<Answer>> + Send + 'static {
    let (asked, reverse) = (read.between_pivots(), read.reverse);
    let bounds = try_join(resolve(&client, &read.begin), resolve(&client, &read.end));
    let batch = async move {
        (read.begin, read.end) = bounds.await?;
        let (resolved, reader) = (read.between_pivots(), client.snapshot());
        let (mut rows, mut more) = Batch { reader, attempt: &attempt, mapper }.fill(read).await?;
        let touches_writes = |rows: &[MappedRow<_>], more| {
            client.has_written(&covered(asked.clone(), rows, more, reverse))
                || rows.last().is_some_and(|row| client.has_written(&row.range))
        };
        let first_touched = |rows: &[MappedRow<_>], more: bool| {
            let mut counts = rows.len().min(1)..=rows.len();
            counts.find(|&count| touches_writes(&rows[..count], more || count < rows.len()))
        };
        match first_touched(&rows, more) {
            Some(0 | 1) => return Err(Code::MAPPED_RANGE_READS_WRITES),
            Some(count) => {
                rows.truncate(count - 1);
                more = true;
            }
            None => {}
        }
        let is_hidden = client.options().system_keys == SystemKeys::Hidden;
        let readable = if is_hidden { KeyRange::USER } else { KeyRange::ALL };
        attempt.unless_ended(|| {
            let index = covered(resolved, &rows, more, reverse);
            let ranges = rows.iter().map(|row| &row.range).chain([&index]);
            for range in ranges.filter_map(|range| range.intersection(&readable)) {
                client.add_read_conflict_range(range.begin, range.end);
            }
        })?;
        // A key that another thread has written meanwhile was left out of those ranges.
        match first_touched(&rows, more) {
            Some(_) => Err(Code::MAPPED_RANGE_READS_WRITES),
            None => Ok(Answer::mapped_rows(rows, more)),
        }
    };
    // Only an own write is unreadable, and that error would fail the commit too.
    batch.map_err(
        |code| if code == Code::UNREADABLE { Code::MAPPED_RANGE_READS_WRITES } else { code },
    )
}

/// A selector without an offset that picks the same key.
fn resolve(client: &Transaction, selector: &KeySelector) -> Pending<KeySelector> {
    if selector.offset == 1 {
        return Box::pin(std::future::ready(Ok(selector.clone())));
    }
    let key = client.get_key(selector.clone());
    Box::pin(async { Ok(KeySelector { key: key.await?, or_equal: false, offset: 1 }) })
}

type Rows = Vec<MappedRow<Vec<(Key, Value)>>>;

struct Batch<'a> {
    reader: Transaction,
    attempt: &'a Attempt,
    mapper: Mapper,
}

impl Batch<'_> {
    /// Returns the rows up to the first that reaches a limit, and whether there may be more.
    async fn fill(&self, mut read: RangeRead) -> Result<(Rows, bool)> {
        let (rows_max, bytes_max) = (read.limits.rows, read.limits.bytes.min(BATCH_BYTES));
        let (mut rows, mut bytes) = (Rows::new(), 0);
        let (mut entries, mut has_more_entries) = (VecDeque::new(), true);
        while rows.len() < rows_max
            && bytes < bytes_max
            && (has_more_entries || !entries.is_empty())
        {
            let room = bytes_max - bytes;
            if entries.is_empty() {
                read.limits.rows = rows.len().max(LOOKUPS_AT_ONCE).min(rows_max - rows.len());
                read.limits.bytes = room;
                let page = self.start(read.clone().into_scan())?.await?;
                page.rows.last().into_iter().for_each(|(last, _)| read.go_past(last));
                (entries, has_more_entries) = (page.rows.into(), page.more);
            }
            let fitting = (room * rows.len()).checked_div(bytes).map_or(LOOKUPS_FIRST, |it| it + 1);
            let group = entries.iter().take(fitting.min(LOOKUPS_AT_ONCE));
            let share = (room * LOOKUP_SHARES).div_ceil(group.len().max(LOOKUP_SHARES));
            let ranges: Vec<_> =
                group.map(|(key, value)| self.mapper.map(key, value)).collect::<Result<_>>()?;
            let lookups =
                ranges.iter().map(|range| self.start(Scan::from(range).bytes_target(share)));
            let pages = try_join_all(lookups.collect::<Result<Vec<_>>>()?).await?;
            for (range, Page { rows: mut records, more }) in ranges.into_iter().zip(pages) {
                if bytes >= bytes_max {
                    break;
                }
                if let Some((last, _)) = records.last().filter(|_| more) {
                    let rest = KeyRange::new(key_after(last), range.end.clone());
                    records.extend(self.start(rest.into())?.await?.rows);
                }
                let entry = entries.pop_front().expect("each lookup has its entry");
                bytes += records
                    .iter()
                    .chain([&entry])
                    .map(|(key, value)| key.len() + value.len())
                    .sum::<usize>();
                rows.push(MappedRow { entry, range, records });
            }
        }
        Ok((rows, has_more_entries || !entries.is_empty()))
    }

    /// These reads start late, and must not become part of the next attempt.
    fn start(&self, scan: Scan) -> Result<Pending<Page>> {
        self.attempt.unless_ended(|| self.reader.get_range(scan))
    }
}

/// The part of the index that a batch has covered. Selectors may have led it beyond `asked`.
fn covered<R>(asked: KeyRange, rows: &[MappedRow<R>], more: bool, reverse: bool) -> KeyRange {
    let (Some(first), Some(last)) = (rows.first(), rows.last()) else { return asked };
    let (first, last) = (&first.entry.0, &last.entry.0);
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
