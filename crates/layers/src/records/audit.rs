//! Checks a store's indexes, change log and counters against its records.

use std::collections::BTreeMap;

use ledgerline_protocol::Version;

use super::{
    CHANGE_COUNT, COUNTERS, HEADER, Head, MARKS, PURGED, RECORDS, RECOUNT, RecordId, RecordStore,
    SINCE, Slot, Stored, Usage,
    history::since_in,
    index_state::{RENEWALS, VERSION_COUNTERS},
    totals::Growth,
};
use crate::{Error, Result, Row, Scan, Transaction, ensure, range_of, tuple};

type Part = (RecordId, usize);

impl<R> RecordStore<R> {
    /// Reads the whole store, which must be small enough for one transaction, and returns its
    /// slots. Fails unless every other row is exactly what they call for: each index entry,
    /// total, change and counter, and nothing more.
    pub async fn audit(&self, transaction: &impl Transaction) -> Result<Vec<Slot<R>>> {
        let rows = transaction.scan(Scan::of(range_of(&self.space))).await?;
        let purged = self.purge_progress(transaction).await?.map_or(0, |it| it.revisions);
        let [parts, marks @ ..] =
            [self.key(&RECORDS), self.key(&HEADER), self.key(&RECOUNT), self.key(&SINCE)];
        let versions = self.key(&(COUNTERS, VERSION_COUNTERS));
        let ignored = [self.key(&MARKS), self.key(&RENEWALS), self.key(&PURGED)];
        let since = self.key(&SINCE);
        let since = rows.iter().find(|(key, _)| *key == since).map(|(_, value)| since_in(value));
        let (parts, derived): (Vec<_>, Vec<_>) = rows
            .into_iter()
            .filter(|(key, _)| marks.iter().all(|mark| key != mark))
            .filter(|(key, _)| ignored.iter().all(|prefix| !key.starts_with(prefix)))
            .partition(|(key, _)| key.starts_with(&parts));
        let (slots, leftover) = self.slots(&parts)?;
        if let Some((id, number)) = leftover {
            let why = format!("part {number} of record {id} is left over: see `recount`");
            return Err(Error::Inconsistent(why));
        }
        // The row outlives the records, if they are all purged.
        if !slots.is_empty() || purged == 0 {
            self.check_since(since, &slots)?;
        }

        let mut expected = self.derived_rows(&slots, purged)?;
        for (key, value) in derived {
            let (name, expected) = (key.escape_ascii(), expected.remove(&key[..]));
            // The counter of a version that no record has any longer stays, at zero.
            let expected = expected.or_else(|| key.starts_with(&versions).then(|| vec![0; 8]));
            let Some(expected) = expected else {
                return Err(Error::Inconsistent(format!("no record calls for the row {name}")));
            };
            ensure!(value == expected, "{name} holds {:?}, not {expected:?}", &value[..]);
        }
        // A counter to which nothing was ever added has no row.
        let counters = self.key(&COUNTERS);
        expected.retain(|key, value| !(key.starts_with(&counters) && *value == [0; 8]));
        match expected.first_key_value() {
            Some((key, _)) => {
                Err(Error::Inconsistent(format!("{} is missing", key.escape_ascii())))
            }
            None => Ok(slots),
        }
    }

    /// A store that only earlier releases have written lacks that row.
    fn check_since(&self, row: Option<Option<Version>>, slots: &[Slot<R>]) -> Result<()> {
        let version = |slot: &Slot<R>| slot.change().map(|it| it.at.stamp.version);
        let covered = slots.iter().filter(|it| it.stored.is_covered()).filter_map(version).min();
        let latest = covered.or(slots.iter().filter_map(version).max());
        ensure!(
            row.map_or(covered.is_none(), |since| since.is_some() && since <= latest),
            "the row \"since\" holds {row:?}, and must be no later than {latest:?}"
        );
        Ok(())
    }

    /// The records in `rows`, and the first part that belongs to none, by its id and number.
    pub(super) fn slots(&self, mut rows: &[Row]) -> Result<(Vec<Slot<R>>, Option<Part>)> {
        let (mut slots, mut leftover) = (Vec::new(), None);
        while let Some((key, first)) = rows.first() {
            let (_, id, number): (u16, RecordId, usize) = self.space.unpack(key)?;
            if number != 0 {
                (leftover, rows) = (leftover.or(Some((id, number))), &rows[1..]);
                continue;
            }
            let parts;
            (parts, rows) = rows.split_at(Head::decode(first)?.parts().min(rows.len()));
            for (number, (key, _)) in parts.iter().enumerate() {
                ensure!(*key == self.part_key(id, number), "record {id} lacks part {number}");
            }
            slots.push(self.slot(id, Stored::assemble(id, first, &parts[1..])?)?);
        }
        Ok((slots, leftover))
    }

    /// `purged` is the sum of the purged records' revisions.
    fn derived_rows(&self, slots: &[Slot<R>], purged: i64) -> Result<BTreeMap<Vec<u8>, Vec<u8>>> {
        let mut rows = BTreeMap::new();
        let mut counters = BTreeMap::from([(self.key(&CHANGE_COUNT), purged)]);
        let due = slots.iter().map(|slot| self.schema.entries(slot.record.as_ref()));
        let (due, mut totals) = (due.collect::<Result<Vec<_>>>()?, Growth::default());
        Self::check_distinct(
            slots.iter().zip(&due).map(|(slot, due)| (slot.id, self.unique(due))),
        )?;
        for (slot, entries) in slots.iter().zip(&due) {
            let id = slot.id;
            let is_current = slot.stored.entries()?.is_none_or(|listed| listed == *entries);
            ensure!(
                is_current,
                "record {id} lists other index entries than it calls for: see `reindex`"
            );
            totals.add(entries, 1);
            rows.extend(entries.rows().map(|entry| (self.entry_key(id, entry), Vec::new())));
            rows.extend(slot.change().map(|change| {
                (self.change_key(change.at), tuple::pack(&(change.revision, change.deleted)))
            }));
            let usage = slot.usage().counters().map(|(it, n)| (self.key(&(COUNTERS, it)), n));
            let versions = slot.stored.index_versions().0.into_iter();
            for (key, amount) in versions.map(|it| (self.version_counter(it), 1)).chain(usage) {
                *counters.entry(key).or_default() += amount;
            }
        }
        for (counter, _) in Usage::default().counters() {
            counters.entry(self.key(&(COUNTERS, counter))).or_default();
        }
        rows.extend(counters.into_iter().map(|(key, total)| (key, total.to_le_bytes().to_vec())));
        rows.extend(
            self.total_rows(totals).map(|(key, total)| (key, total.to_le_bytes().to_vec())),
        );
        Ok(rows)
    }
}
