//! Checking that a range of a cluster holds just the rows that it should.

use ledgerline_client::{Database, Error, Scan};
use ledgerline_protocol::{Key, KeyRange, Value, key_after};

use crate::page_size::PageSize;

const PAGE_BYTES_MAX: usize = 1 << 20;

/// The first key at which `range` differs from the `expected` rows, which are in order. It may take
/// several transactions, so nobody should write there meanwhile.
pub async fn first_difference(
    database: &Database,
    mut range: KeyRange,
    expected: impl IntoIterator<Item = (Key, Value)>,
) -> Result<Option<Key>, Error> {
    let (mut expected, mut size) = (expected.into_iter(), PageSize::new(PAGE_BYTES_MAX));
    loop {
        let mut scan = || Scan::from(&range).bytes_target(size.for_attempt());
        let page = database.run(|tx| tx.snapshot().get_range(scan())).await?;
        size.on_success();
        for found in &page.rows {
            match expected.next() {
                Some(row) if row == *found => {}
                Some((key, _)) => return Ok(Some(key.min(found.0.clone()))),
                None => return Ok(Some(found.0.clone())),
            }
        }
        match page.rows.last() {
            Some((last, _)) if page.more => range.begin = key_after(last),
            _ => return Ok(expected.next().map(|(key, _)| key)),
        }
    }
}
