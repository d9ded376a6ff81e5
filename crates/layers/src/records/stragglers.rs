//! Answering a query although a few records lack the index, as after some saves by the previous release.
//!
//! The counters say how many such *stragglers* there are. The query looks for them in the change log, newest first,
//! and corrects its rows by what they call for. It answers only once it has read that many, so what the client
//! remembers of its search is merely a hint. With it, a search that outlasts its transaction goes on in the retry,
//! and later queries read just the stragglers.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use ledgerline_protocol::KeyRange;

use super::{
    CHANGES, Cursor, INDEXES, IndexId, IndexVersion, RecordStore, Slot,
    index_checks::{Check, Search, Subject},
    totals::{Growth, decode_total},
};
use crate::{Continuity, Result, Row, Scan, Transaction};

/// Each query reads them all, so with more it fails.
pub(super) const STRAGGLERS_MAX: i64 = 50;
const PAGE_CHANGES_FIRST: usize = 16;
const PAGE_CHANGES_MAX: usize = 1000;
const PAGE_BYTES: usize = 1 << 20;

impl<R> RecordStore<R> {
    /// The `count` records that lack `version`, unless some are nowhere to be found.
    pub(super) async fn find_stragglers(
        &self,
        tx: &impl Transaction,
        (subject, renewals): (&Subject, i64),
        version: (IndexId, IndexVersion),
        count: usize,
    ) -> Result<Option<Vec<Slot<R>>>> {
        let (checks, epoch, at) = (tx.index_checks(), tx.epoch(), tx.read_version().await?);
        let now = Cursor::through(at);
        let mut search = Search { at, found: Vec::new(), oldest: Some(now), newest: now, renewals };
        if let Some(earlier) = checks.search(subject) {
            // A build or a restore may have put stragglers where the client has looked already.
            let holds = earlier.at <= at
                && earlier.renewals == renewals
                && self.continuity(tx, earlier.at).await? == Continuity::Unbroken;
            search = if holds {
                Search { at, ..earlier }
            } else {
                Search { found: earlier.found, ..search }
            };
        }
        let (mut ids, mut found) = (search.found.clone(), BTreeMap::new());
        let (mut limit, mut has_newer) = (PAGE_CHANGES_FIRST, search.newest < now);
        loop {
            let loads = Vec::from_iter(ids.iter().map(|&id| self.others_slot(tx, id)));
            let slots = Vec::from_iter(try_join_all(loads).await?.into_iter().flatten());
            let bytes: usize = slots.iter().map(Slot::bytes).sum();
            limit = if bytes < PAGE_BYTES { 2 * limit } else { limit / 2 };
            limit = limit.clamp(PAGE_CHANGES_FIRST, PAGE_CHANGES_MAX);
            let lacks_it = |slot: &Slot<R>| {
                slot.record.is_some() && !slot.stored.index_versions().0.contains(&version)
            };
            found.extend(slots.into_iter().filter(lacks_it).map(|slot| (slot.id, slot)));
            if found.len() == count {
                (search.oldest, search.newest) = (None, now);
            }
            // This transaction's own saves hide records, and may not commit.
            if let Some(hidden) = self.hidden_records(tx, epoch, &Check::default()) {
                search.found = found.keys().copied().chain(hidden).collect();
                checks.remember_search(subject, search.clone());
            }
            if found.len() >= count {
                let is_known = |slot: &Slot<R>| slot.stored.lists_its_entries();
                let are_all = found.len() == count && found.values().all(is_known);
                return Ok(are_all.then(|| found.into_values().collect()));
            }
            let page = match search.oldest {
                _ if has_newer => {
                    let page = self.others_changes(tx, Some(search.newest), at, limit).await?;
                    has_newer = page.len() == limit;
                    search.newest = page.last().map_or(search.newest, |change| change.at);
                    page
                }
                Some(oldest) => {
                    let before = KeyRange::new(self.key(&CHANGES), self.change_key(oldest));
                    let rows = tx.scan(Scan::of(before).reverse().limit(limit).snapshot()).await?;
                    let page = rows.iter().map(|row| self.decode_change(row));
                    let page = page.collect::<Result<Vec<_>>>()?;
                    search.oldest = page.get(limit - 1).map(|change| change.at);
                    page
                }
                None => return Ok(None),
            };
            ids = page.iter().filter(|it| !it.deleted).map(|it| it.at.id).collect();
        }
    }

    /// What `scan` of `table` would give if the `stragglers` had the entries that they call for.
    pub(super) async fn corrected(
        &self,
        tx: &impl Transaction,
        table: u16,
        scan: Scan,
        stragglers: &[Slot<R>],
    ) -> Result<Vec<Row>> {
        // An entry counts 1, and a total is a number already.
        let (mut corrections, mut totals) = (BTreeMap::<Bytes, i128>::new(), Growth::default());
        for Slot { id, record, stored } in stragglers {
            let listed = stored.entries()?.unwrap_or_default();
            for (entries, sign) in [(listed, -1), (self.schema.entries(record.as_ref())?, 1)] {
                totals.add(&entries, sign);
                for entry in entries.rows() {
                    *corrections.entry(self.entry_key(*id, entry).into()).or_default() += sign;
                }
            }
            if !scan.snapshot {
                tx.add_read_conflict_key(&self.part_key(*id, 0));
            }
        }
        corrections.extend(self.total_rows(totals).map(|(key, amount)| (key.into(), amount)));
        corrections.retain(|key, _| scan.range.contains(key));
        // So many rows may vanish. Those that are left still fill the limit, ahead of any that was not read.
        let limit = scan.limit.map(|limit| limit.saturating_add(corrections.len()));
        let mut rows = corrections;
        for (key, value) in tx.scan(Scan { limit, ..scan.clone() }).await? {
            let stored = if table == INDEXES { 1 } else { decode_total(&value)? };
            let row = rows.entry(key).or_default();
            *row = row.wrapping_add(stored);
        }
        let rows = rows.into_iter().filter(|(_, number)| *number != 0);
        let mut rows =
            Vec::from_iter(rows.map(|(key, it)| (key, it.to_le_bytes().to_vec().into())));
        if scan.reverse {
            rows.reverse();
        }
        rows.truncate(scan.limit.unwrap_or(usize::MAX));
        Ok(rows)
    }
}
