//! Changing records, together with all that follows from them.
//!
//! No stale index entry can be committed, because:
//!
//! - Each record lists the entries that were written with it, and those are what is cleared. The
//!   present [`Record::index`] may not be the one that made them.
//! - An attempt changes a record at most once. It claims the record's first row in the same step as
//!   it writes, so this holds for calls that overlap, and under any options.
//! - That step conflicts over the first row, whichever handle has read it.
//! - That step is in the same attempt as the read, and no commit or retry comes in the middle of it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::{Buf, Bytes};
use futures::future::try_join_all;
use ledgerline_protocol::{KeyRange, Version, key_after};

use super::{
    BARE_STAMP, BYTE_COUNT, CHANGES, COUNTERS, DESTROYED, INDEXES, RECORDS, Record, RecordId,
    RecordStore, SINCE, Slot, Usage,
    entries::{Entries, IndexVersions},
    slot::{Head, PART_BYTES, Stored},
};
use crate::{Claims, Epoch, Error, Result, Scan, Transaction, packed_elements, range_of, tuple};

/// How much of the indexes is searched for the entries of a record that has no list. More could
/// outlast the transaction, at every attempt.
const SEARCH_BYTES_MAX: usize = 5 << 20;
const SEARCH_PAGE_ROWS: usize = 2000;
const LIST_BYTES_FIRST: usize = 128;

/// One record's change, ready to be written.
struct Replacement {
    id: RecordId,
    old: Stored,
    /// What the old record lists, and is therefore in the indexes.
    listed: Entries,
    /// What was found in the indexes, if it has no list.
    found: Entries,
    /// The new record's length, unless it is deleted.
    length: Option<usize>,
    /// The new record, and the list that follows it.
    record: Vec<u8>,
    list: Vec<u8>,
    entries: Entries,
    versions: IndexVersions,
}

impl Replacement {
    fn new(id: RecordId, old: Stored, new: Option<&impl Record>) -> Result<Self> {
        Self::with_bytes(id, old, new, new.map(Record::encode))
    }

    /// Changes only the entries. Encoding the record again would lose whatever its decoder skips.
    fn reindexed(slot: Slot<impl Record>) -> Result<Self> {
        let bytes = slot.stored.record().map(Vec::from);
        Self::with_bytes(slot.id, slot.stored, slot.record.as_ref(), bytes)
    }

    fn with_bytes(
        id: RecordId,
        old: Stored,
        new: Option<&impl Record>,
        record: Option<Vec<u8>>,
    ) -> Result<Self> {
        let entries = Entries::of(new);
        let length = record.as_ref().map(Vec::len);
        let (record, mut list) = (record.unwrap_or_default(), Vec::with_capacity(LIST_BYTES_FIRST));
        let versions = IndexVersions::of(new);
        versions.encode_into(&mut list)?;
        entries.encode_into(&mut list)?;
        let listed = old.entries()?.unwrap_or_default();
        Ok(Self {
            id,
            old,
            listed,
            found: Entries::default(),
            length,
            record,
            list,
            entries,
            versions,
        })
    }
}

impl<R: Record> RecordStore<R> {
    pub async fn save(&self, transaction: &impl Transaction, id: RecordId, new: &R) -> Result<()> {
        self.save_all(transaction, [(id, Some(new))]).await
    }

    /// Does nothing if there is no such record.
    pub async fn delete(&self, transaction: &impl Transaction, id: RecordId) -> Result<()> {
        let epoch = transaction.epoch();
        let old = self.fetch(transaction, id).await?;
        match old.length() {
            Some(_) => {
                self.replace(transaction, epoch, vec![Replacement::new(id, old, None::<&R>)?]).await
            }
            None => Ok(()),
        }
    }

    /// Saves each record, or deletes it for `None`. It fails, and writes nothing, if this transaction
    /// has written one of them already, or if an id comes twice.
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
            changes.map(|((id, old), new)| Replacement::new(id, old, new)).collect();
        self.replace(transaction, epoch, changes?).await
    }

    /// Removes all of the store but one row, by which devices learn that they must sync afresh.
    pub fn destroy(&self, transaction: &impl Transaction) {
        transaction.exclusively(|transaction, claims| {
            let everything = range_of(&self.space);
            claims.extract_if(everything.begin.to_vec()..everything.end.to_vec(), |_| true).count();
            // From now on, what a save has read of the store no longer counts.
            claims.insert(self.space.bytes().into());
            transaction.clear_range(everything);
            self.mark_destroyed(transaction);
        });
    }

    fn mark_destroyed(&self, transaction: &impl Transaction) {
        transaction.set_versionstamped_value_unseen(self.key(&DESTROYED), BARE_STAMP.into());
    }

    /// One step in bringing the indexes into line with the present [`Record::index`]. Begin without a
    /// `cursor`, and go on with the one that is returned, in a new transaction, until there is none.
    /// It refuses the cursor of another process, type of record or store.
    ///
    /// Each step looks at `limit` rows. It clears the entries that belong to no record, and renews those of
    /// each record that lists other entries than it calls for, has other versions, or has no list.
    /// A record's own bytes stay as they are.
    pub async fn reindex(
        &self,
        transaction: &impl Transaction,
        cursor: Option<Bytes>,
        limit: usize,
    ) -> Result<Option<Bytes>>
    where
        R: 'static,
    {
        let epoch = transaction.epoch();
        // Backwards, so that a record gets its list only once no other entry of its own is left.
        let end = match cursor {
            Some(cursor) => self.decode_progress(&cursor)?,
            None => self.key(&CHANGES).into(),
        };
        let scan = Scan::of(KeyRange::new(self.key(&RECORDS), end));
        let rows = transaction.scan(scan.reverse().limit(limit.max(1)).snapshot()).await?;
        let (mut found, mut reached) = (BTreeMap::<_, Entries>::new(), BTreeSet::new());
        for (key, _) in &rows {
            if key.starts_with(&self.key(&INDEXES)) {
                let (id, entry) = self.decode_entry(key)?;
                found.entry(id).or_default().0.insert(entry.into());
            } else if let (_, id, 0) = self.space.unpack::<(u16, RecordId, usize)>(key)? {
                found.entry(id).or_default();
                reached.insert(id);
            }
        }
        let slots = try_join_all(found.keys().map(|&id| self.load(transaction, id))).await?;

        let (mut strays, mut changes) = (Vec::new(), Vec::new());
        for (slot, found) in slots.into_iter().zip(found.into_values()) {
            let (listed, due) = (slot.stored.entries()?, Entries::of(slot.record.as_ref()));
            let own = &listed.as_ref().unwrap_or(&due).0;
            strays.extend(found.0.difference(own).map(|it| (slot.id, self.entry_key(slot.id, it))));
            let has_versions =
                slot.stored.index_versions() == IndexVersions::of(slot.record.as_ref());
            if reached.contains(&slot.id) && (listed != Some(due) || !has_versions) {
                changes.push(Replacement::reindexed(slot)?);
            }
        }
        let read_version = transaction.read_version().await?;
        transaction.exclusively(|transaction, claims| {
            claims.check_epoch(epoch)?;
            if self.is_destroyed(claims) {
                return Ok(());
            }
            strays.iter().try_for_each(|&(id, _)| self.check_unclaimed(claims, id))?;
            changes.iter().try_for_each(|change| self.check_unclaimed(claims, change.id))?;
            for (id, key) in strays {
                transaction.add_read_conflict_key(&self.part_key(id, 0));
                transaction.clear(key);
            }
            self.write(transaction, claims, read_version, changes)
        })?;
        Ok(rows.last().map(|(last, _)| self.encode_progress(last)))
    }

    async fn replace(
        &self,
        transaction: &impl Transaction,
        epoch: Epoch,
        mut changes: Vec<Replacement>,
    ) -> Result<()> {
        let unlisted = changes.iter_mut().filter(|change| !change.old.lists_its_entries());
        let unlisted = BTreeMap::from_iter(unlisted.map(|change| (change.id, &mut change.found)));
        self.find_entries(transaction, unlisted).await?;
        let read_version = transaction.read_version().await?;
        transaction.exclusively(|transaction, claims| {
            claims.check_epoch(epoch)?;
            self.write(transaction, claims, read_version, changes)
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

    fn write(
        &self,
        transaction: &impl Transaction,
        claims: &mut Claims,
        read_version: Version,
        changes: Vec<Replacement>,
    ) -> Result<()> {
        // Any `destroy` after a record's stamp would have removed it, and any after the read version conflicts.
        let since = |it: &Replacement| {
            it.old.change(it.id).map_or(read_version, |old| old.at.stamp.version)
        };
        let since = changes.iter().filter(|it| !it.old.is_covered()).map(since).min();
        if changes.is_empty() {
            return Ok(());
        }
        let mut ids = BTreeSet::new();
        for &Replacement { id, .. } in &changes {
            self.check_unclaimed(claims, id)?;
            ids.insert(id).then_some(()).ok_or_else(|| written_twice(id))?;
        }
        // Before the writes, or the client would search those for each key.
        ids.iter().for_each(|&id| transaction.add_read_conflict_key(&self.part_key(id, 0)));
        if changes.iter().any(|change| change.length.is_some()) {
            transaction.add_write_conflict_key(&self.own_writer_key(transaction));
        }
        let (is_destroyed, mut growth) = (self.is_destroyed(claims), Usage::default());
        let mut version_growth = BTreeMap::<_, i64>::new();
        for mut change in changes {
            if is_destroyed {
                (change.old, change.listed) = Default::default();
            }
            let first_row = self.part_key(change.id, 0);
            claims.insert(first_row);
            // Tells a query in this transaction which changes it no longer sees.
            claims.extend(change.old.change(change.id).map(|old| self.change_key(old.at)));
            self.write_parts(transaction, &change, !is_destroyed);
            self.move_index_entries(transaction, &change);
            self.move_change(transaction, &change);
            let [old, new] = [change.old.length(), change.length];
            growth.records += i64::from(new.is_some()) - i64::from(old.is_some());
            growth.bytes += new.unwrap_or(0) as i64 - old.unwrap_or(0) as i64;
            growth.changes += 1;
            let (old, new) = (change.old.index_versions(), change.versions);
            old.difference(&new).for_each(|it| *version_growth.entry(it).or_default() -= 1);
            new.difference(&old).for_each(|it| *version_growth.entry(it).or_default() += 1);
        }
        for (version, amount) in version_growth {
            transaction.add_without_conflict(self.version_counter(version), amount);
        }
        if is_destroyed {
            // That may have marked only an enclosing store.
            self.mark_destroyed(transaction);
        } else if let Some(since) = since {
            transaction.lower_to(self.key(&SINCE), since.0);
        }
        self.count(transaction, growth);
        Ok(())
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

    fn check_unclaimed(&self, claims: &Claims, id: RecordId) -> Result<()> {
        if claims.contains(&self.part_key(id, 0)) { Err(written_twice(id)) } else { Ok(()) }
    }

    fn write_parts(&self, transaction: &impl Transaction, change: &Replacement, is_covered: bool) {
        let Replacement { id, old, length, record, list, .. } = change;
        let mut body = Buf::chain(&record[..], &list[..]);
        let lengths = length.map(|length| (length, list.len()));
        let template =
            Head::template(old.revision() + 1, lengths, is_covered, (&mut body).take(PART_BYTES));
        transaction.set_versionstamped_value(self.part_key(*id, 0), template);
        let count = 1 + body.remaining().div_ceil(PART_BYTES);
        for number in 1..count {
            let part = body.copy_to_bytes(body.remaining().min(PART_BYTES));
            transaction.set(self.part_key(*id, number), part.into());
        }
        // Engines clear a few single keys more cheaply than a range.
        for number in count..old.parts() {
            transaction.clear(self.part_key(*id, number));
        }
    }

    /// An entry that was only found is written again, since [`Self::reindex`] may be clearing it.
    fn move_index_entries(&self, transaction: &impl Transaction, change: &Replacement) {
        let Replacement { id, listed, found, entries, .. } = change;
        for entry in listed.0.difference(&entries.0).chain(found.0.difference(&entries.0)) {
            transaction.clear(self.entry_key(*id, entry));
        }
        for entry in entries.0.difference(&listed.0) {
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

fn written_twice(id: RecordId) -> Error {
    Error::Refused(format!("a transaction can write record {id} only once"))
}
