//! Changing records, together with all that follows from them.
//!
//! No stale index entry can be committed, because:
//!
//! - Each record lists the entries that were written with it, and those are what is cleared. The
//!   present [`index`](super::Record::index) may not be the one that made them.
//! - An attempt claims a record's first row, and notes the record, in the same step as it writes. A later
//!   write must have read that note, and replaces it. So this holds for calls that overlap, and under any options.
//! - That step conflicts over the first row, whichever handle has read it.
//! - That step is in the same attempt as the read, and no commit or retry comes in the middle of it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Buf;
use futures::future::{try_join, try_join_all};
use ledgerline_protocol::{Version, key_after};

use super::{
    BARE_STAMP, BYTE_COUNT, CHANGES, COUNTERS, DESTROYED, INDEXES, RecordId, RecordStore, SINCE,
    Slot, Usage,
    entries::{Entries, IndexVersions, id_in, is_share},
    own_write,
    slot::{Head, PART_BYTES, Stored},
    totals::Growth,
    unique::Lookups,
};
use crate::{Claims, Epoch, Error, Result, Scan, Transaction, packed_elements, range_of, tuple};

/// How much of the indexes is searched for the entries of a record that has no list. More could
/// outlast the transaction, at every attempt.
const SEARCH_BYTES_MAX: usize = 5 << 20;
const SEARCH_PAGE_ROWS: usize = 2000;
const LIST_BYTES_FIRST: usize = 128;

/// One record's change, ready to be written.
pub(super) struct Replacement {
    pub id: RecordId,
    pub old: Stored,
    /// What the old record lists, and is therefore in the indexes.
    pub listed: Entries,
    /// What was found in the indexes, if it has no list.
    found: Entries,
    /// The new record's length, unless it is deleted.
    length: Option<usize>,
    /// The new record, and the list that follows it.
    record: Vec<u8>,
    list: Vec<u8>,
    pub entries: Entries,
    /// Only the list changes. The record keeps its bytes, its revision and its place in the change log.
    is_renewal: bool,
}

impl<R> RecordStore<R> {
    pub(super) fn replacement(
        &self,
        id: RecordId,
        old: Stored,
        new: Option<&R>,
    ) -> Result<Replacement> {
        let record = new.map(|new| self.schema.encode(new)).transpose()?;
        let entries = self.schema.entries(new)?;
        self.check_expiry(&entries)?;
        self.with_list(id, old, record, entries)
    }

    /// The renewal of the record's entries, unless they are current. Encoding the record again would lose whatever
    /// its decoder skips.
    pub(super) fn reindexed(&self, slot: Slot<R>) -> Result<Option<Replacement>> {
        let due = self.schema.entries(slot.record.as_ref())?;
        let is_current = slot.stored.index_versions() == self.schema.versions
            && slot.stored.entries()?.as_ref() == Some(&due);
        if is_current || slot.record.is_none() {
            return Ok(None);
        }
        let bytes = slot.stored.record().map(Vec::from);
        let change = self.with_list(slot.id, slot.stored, bytes, due)?;
        Ok(Some(Replacement { is_renewal: true, ..change }))
    }

    fn with_list(
        &self,
        id: RecordId,
        old: Stored,
        record: Option<Vec<u8>>,
        entries: Entries,
    ) -> Result<Replacement> {
        let length = record.as_ref().map(Vec::len);
        let (record, mut list) = (record.unwrap_or_default(), Vec::with_capacity(LIST_BYTES_FIRST));
        if length.is_some() {
            self.schema.versions.encode_into(&mut list)?;
        }
        entries.encode_into(&mut list)?;
        let (listed, found) = (old.entries()?.unwrap_or_default(), Entries::default());
        Ok(Replacement { id, old, listed, found, length, record, list, entries, is_renewal: false })
    }

    pub async fn save(&self, transaction: &impl Transaction, id: RecordId, new: &R) -> Result<()> {
        self.save_all(transaction, [(id, Some(new))]).await
    }

    /// Does nothing if there is no such record.
    pub async fn delete(&self, transaction: &impl Transaction, id: RecordId) -> Result<()> {
        let epoch = transaction.epoch();
        let old = self.fetch(transaction, id).await?;
        match old.length() {
            Some(_) => {
                self.replace(transaction, epoch, vec![self.replacement(id, old, None)?]).await
            }
            None => Ok(()),
        }
    }

    /// Saves each record, or deletes it for `None`. It fails, and writes nothing, if an id comes twice,
    /// or if a call that overlaps with it writes one of them first.
    pub async fn save_all<'a>(
        &self,
        transaction: &impl Transaction,
        changes: impl IntoIterator<Item = (RecordId, Option<&'a R>)>,
    ) -> Result<()>
    where
        R: 'a,
    {
        let (ids, records): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
        let epoch = transaction.epoch();
        let old = try_join_all(ids.iter().map(|&id| self.fetch(transaction, id))).await?;
        let changes = ids.into_iter().zip(old).zip(records);
        let changes: Result<_> =
            changes.map(|((id, old), new)| self.replacement(id, old, new)).collect();
        self.replace(transaction, epoch, changes?).await
    }

    /// Removes all of the store but one row, by which devices learn that they must sync afresh.
    pub fn destroy(&self, transaction: &impl Transaction) {
        transaction.exclusively(|transaction, claims| {
            let everything = range_of(&self.space);
            let keys = everything.begin.to_vec()..everything.end.to_vec();
            claims.notes.extract_if(keys.clone(), |_, _| true).count();
            claims.extract_if(keys, |_| true).count();
            // From now on, what a save has read of the store no longer counts.
            claims.insert(self.space.bytes().into());
            transaction.clear_range(everything);
            self.mark_destroyed(transaction);
        });
    }

    fn mark_destroyed(&self, transaction: &impl Transaction) {
        transaction.set_versionstamped_value_unseen(self.key(&DESTROYED), BARE_STAMP.into());
    }

    pub(super) async fn replace(
        &self,
        transaction: &impl Transaction,
        epoch: Epoch,
        mut changes: Vec<Replacement>,
    ) -> Result<()> {
        let unlisted = changes.iter_mut().filter(|change| !change.old.lists_its_entries());
        let unlisted = BTreeMap::from_iter(unlisted.map(|change| (change.id, &mut change.found)));
        self.find_entries(transaction, unlisted).await?;
        let (read_version, lookups) =
            try_join(transaction.read_version(), self.look_up_values(transaction, &changes))
                .await?;
        transaction.exclusively(|transaction, claims| {
            claims.check_epoch(epoch)?;
            self.write(transaction, claims, read_version, changes, &lookups)
        })
    }

    /// Searches all indexes for the entries of records that have no list. That needs no conflict,
    /// since no entry is added without its record's first row being written.
    async fn find_entries(
        &self,
        transaction: &impl Transaction,
        mut unlisted: BTreeMap<RecordId, &mut Entries>,
    ) -> Result<()> {
        let Some(&first) = unlisted.keys().next() else { return Ok(()) };
        let (mut unread, mut bytes) = (range_of(&self.space.subspace(&INDEXES)), 0);
        while bytes <= SEARCH_BYTES_MAX {
            let page = Scan::of(unread.clone()).limit(SEARCH_PAGE_ROWS).snapshot();
            let rows = transaction.scan(page).await?;
            for (key, _) in &rows {
                let (id, entry) = self.decode_entry(key)?;
                unlisted.get_mut(&id).map(|entries| entries.0.insert(entry.into()));
                bytes += key.len();
            }
            match rows.get(SEARCH_PAGE_ROWS - 1) {
                Some((last, _)) => unread.begin = key_after(last),
                None => return Ok(()),
            }
        }
        Err(Error::Refused(format!(
            "record {first} is from a build that did not list its index entries, and the indexes are \
             too large to search for them: run `RecordStore::reindex` over this store once"
        )))
    }

    pub(super) fn write(
        &self,
        transaction: &impl Transaction,
        claims: &mut Claims,
        read_version: Version,
        mut changes: Vec<Replacement>,
        lookups: &Lookups,
    ) -> Result<()> {
        if changes.is_empty() {
            return Ok(());
        }
        let (is_destroyed, mut ids) = (self.is_destroyed(claims), BTreeSet::new());
        for change in &mut changes {
            let id = change.id;
            match own_write(claims, id, &self.part_key(id, 0))? {
                Some(written) if written != change.old => return Err(overlapping(id)),
                None if is_destroyed => (change.old, change.listed) = Default::default(),
                _ => {}
            }
            ids.insert(id).then_some(()).ok_or_else(|| overlapping(id))?;
        }
        self.take_values(transaction, claims, &changes, lookups)?;
        // Before the writes, or the client would search those for each key.
        ids.iter().for_each(|&id| transaction.add_read_conflict_key(&self.part_key(id, 0)));
        if changes.iter().any(|change| change.length.is_some()) {
            transaction.add_write_conflict_key(&self.own_writer_key(transaction));
        }
        for change in &changes {
            claims.insert(self.part_key(change.id, 0));
            // Tells a query in this transaction which changes it no longer sees.
            claims.extend(change.old.change(change.id).map(|old| self.change_key(old.at)));
            self.write_parts(transaction, claims, change, !is_destroyed);
            self.move_index_entries(transaction, change);
            if !change.is_renewal {
                self.move_change(transaction, change);
            }
        }
        // Any `destroy` after a record's stamp would have removed it, and any after the read version conflicts.
        let since = |it: &Replacement| {
            it.old.change(it.id).map_or(read_version, |old| old.at.stamp.version)
        };
        if is_destroyed {
            // That may have marked only an enclosing store.
            self.mark_destroyed(transaction);
        } else if let Some(since) =
            changes.iter().filter(|it| !it.old.is_covered()).map(since).min()
        {
            transaction.lower_to(self.key(&SINCE), since.0);
        }
        self.add_up(transaction, read_version, &changes);
        Ok(())
    }

    /// Changes each counter and each total once for all `changes`.
    fn add_up(
        &self,
        transaction: &impl Transaction,
        read_version: Version,
        changes: &[Replacement],
    ) {
        let (mut usage, mut totals) = (Usage::default(), Growth::default());
        let (mut versions, mut renewed) = (BTreeMap::<_, i64>::new(), BTreeSet::new());
        let no_versions = IndexVersions::default();
        for Replacement { old, length, listed, entries, is_renewal, .. } in changes {
            usage.records += i64::from(length.is_some()) - i64::from(old.length().is_some());
            usage.bytes += length.unwrap_or(0) as i64 - old.length().unwrap_or(0) as i64;
            usage.changes += i64::from(!is_renewal);
            let (old, new) =
                (old.index_versions(), length.map_or(&no_versions, |_| &self.schema.versions));
            old.difference(new).for_each(|it| *versions.entry(it).or_default() -= 1);
            new.difference(&old).for_each(|it| *versions.entry(it).or_default() += 1);
            totals.add(listed, -1);
            totals.add(entries, 1);
            if *is_renewal {
                renewed
                    .extend(listed.0.symmetric_difference(&entries.0).filter_map(|it| id_in(it)));
            }
        }
        for (version, amount) in versions {
            transaction.add_without_conflict(self.version_counter(version), amount);
        }
        self.total_rows(totals).for_each(|(key, amount)| transaction.add_to_total(key, amount));
        renewed.into_iter().for_each(|index| self.note_renewal(transaction, index, read_version));
        if usage.changes > 0 {
            self.count(transaction, usage);
        }
    }

    fn count(&self, transaction: &impl Transaction, growth: Usage) {
        for (counter, amount) in growth.counters() {
            let counter = (COUNTERS, counter);
            match (counter, amount) {
                (BYTE_COUNT, 0) => transaction.add_write_conflict_key(&self.key(&counter)),
                (BYTE_COUNT, _) => transaction.add(self.key(&counter), amount),
                (_, 0) => {}
                _ => transaction.add_without_conflict(self.key(&counter), amount),
            }
        }
    }

    /// Whether this attempt has destroyed the store, or one that encloses it.
    pub(super) fn is_destroyed(&self, claims: &Claims) -> bool {
        let prefix = self.space.bytes();
        let covers =
            |length| prefix.get(length) != Some(&0xff) && claims.contains(&prefix[..length]);
        (0..=prefix.len()).any(covers)
    }

    fn write_parts(
        &self,
        transaction: &impl Transaction,
        claims: &mut Claims,
        change: &Replacement,
        is_covered: bool,
    ) {
        let Replacement { id, old, length, record, list, is_renewal, .. } = change;
        let kept = old.change(*id).filter(|_| *is_renewal).map(|it| (it.at.stamp, it.revision));
        let whole = Head::with_body(
            kept.unwrap_or((Head::NO_STAMP, old.revision() + 1)),
            length.map(|length| (length, list.len())),
            is_covered,
            Buf::chain(&record[..], &list[..]),
        );
        let (first, rest) = whole.split_at(whole.len().min(Head::BYTES + PART_BYTES));
        let key = self.part_key(*id, 0);
        match kept {
            Some(_) => transaction.set(key.clone(), first.into()),
            None => transaction.set_versionstamped_value(key.clone(), [first, &[0; 4]].concat()),
        }
        // A renewal leaves alone the parts before the list.
        let unchanged = kept.map_or(0, |_| (record.len() / PART_BYTES).saturating_sub(1));
        for (number, part) in (1..).zip(rest.chunks(PART_BYTES)).skip(unchanged) {
            transaction.set(self.part_key(*id, number), part.into());
        }
        let count = 1 + rest.len().div_ceil(PART_BYTES);
        claims.notes.insert(key, whole);
        // Engines clear a few single keys more cheaply than a range.
        for number in count..old.parts() {
            transaction.clear(self.part_key(*id, number));
        }
    }

    /// An entry that was only found is written again, since [`Self::reindex`] may be clearing it.
    fn move_index_entries(&self, transaction: &impl Transaction, change: &Replacement) {
        let Replacement { id, listed, found, entries, .. } = change;
        let stale = listed.0.difference(&entries.0).chain(found.0.difference(&entries.0));
        for entry in stale.filter(|entry| !is_share(entry)) {
            transaction.clear(self.entry_key(*id, entry));
        }
        for entry in entries.0.difference(&listed.0).filter(|entry| !is_share(entry)) {
            transaction.set(self.entry_key(*id, entry), Vec::new());
        }
    }

    fn move_change(&self, transaction: &impl Transaction, change: &Replacement) {
        let Replacement { id, old, length, .. } = change;
        if let Some(change) = old.change(*id) {
            transaction.clear(self.change_key(change.at));
        }
        let key = (CHANGES, tuple::Versionstamp::incomplete(0), id);
        let value = tuple::pack(&(old.revision() + 1, length.is_none()));
        transaction.set_versionstamped_key(self.space.pack_with_versionstamp(&key), value);
    }

    /// The record that a key of an index belongs to, and its packed `(index, value)`.
    pub(super) fn decode_entry<'a>(&self, key: &'a [u8]) -> Result<(RecordId, &'a [u8])> {
        let packed = &key[self.space.bytes().len()..];
        match packed_elements(packed).as_deref() {
            Some([indexes, _, .., id]) => {
                Ok((tuple::unpack(id)?, &packed[indexes.len()..packed.len() - id.len()]))
            }
            _ => Err(Error::Inconsistent(format!("{} is no index entry", key.escape_ascii()))),
        }
    }
}

pub(super) fn overlapping(id: RecordId) -> Error {
    Error::Refused(format!("two writes of record {id} overlap in one transaction"))
}
