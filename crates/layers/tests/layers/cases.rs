//! The record store and the queue, on whichever store the parent module's `run` gives them.

use std::ops::Range;

use bytes::Bytes;
use futures::future::{join, try_join_all};
use ledgerline_client::{Error as ClientError, KeyRange};
use ledgerline_layers::{
    Error, Scan, Store, Transaction,
    counter::Counter,
    queue::Queue,
    range_of,
    records::{Cursor, IndexEntries, IndexId, IndexVersion, Record, RecordId, RecordStore, Usage},
    tuple::{Subspace, Versionstamp, pack},
};

use super::run;

const BY_WORD: u16 = 0;
const BY_LENGTH: u16 = 1;
const BY_LOWER_CASE_WORD: u16 = 2;

/// Release 2 of the application has one index of release 1 changed, one dropped, and one added.
/// Releases 3 and 4 are like 1 and 2, with versions for their indexes.
#[derive(Debug, PartialEq)]
pub struct Text<const RELEASE: u8 = 1>(pub String);

impl<const RELEASE: u8> Record for Text<RELEASE> {
    const INDEX_VERSIONS: &[(IndexId, IndexVersion)] = match RELEASE {
        3 => &[(BY_WORD, 1), (BY_LENGTH, 1)],
        4 => &[(BY_LENGTH, 2), (BY_LOWER_CASE_WORD, 1)],
        _ => &[],
    };

    fn encode(&self) -> Vec<u8> {
        self.0.clone().into()
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        String::from_utf8(bytes.into()).ok().map(Self)
    }

    fn index(&self, entries: &mut IndexEntries<'_>) {
        let words = self.0.split_whitespace();
        if RELEASE % 2 == 1 {
            words.for_each(|word| entries.add(BY_WORD, word));
            entries.add(BY_LENGTH, self.0.len());
        } else {
            entries.add(BY_LENGTH, words.clone().count());
            words.for_each(|word| entries.add(BY_LOWER_CASE_WORD, word.to_lowercase()));
        }
    }
}

pub struct Texts<'a, S, const RELEASE: u8 = 1>(pub &'a S, pub RecordStore<Text<RELEASE>>);

fn space() -> Subspace {
    Subspace::from("texts")
}

/// Hides the methods of the client's own, which have the same names.
fn begin(store: &impl Store) -> impl Transaction {
    store.begin()
}

impl<'a, S: Store> Texts<'a, S> {
    /// Whatever the store held before is gone.
    pub async fn with(store: &'a S, texts: &[&str]) -> Self {
        let this = Self(store, RecordStore::new(space()));
        let destroy = async |tx: &_| {
            this.1.destroy(tx);
            Ok(())
        };
        store.transact(destroy).await.unwrap();
        for (id, text) in (0..).zip(texts) {
            this.save(id, text).await;
        }
        this
    }

    pub fn next_release(&self) -> Texts<'a, S, 2> {
        Texts(self.0, RecordStore::new(space()))
    }

    /// Writes the rows of a new record as 3cd6cf4 did, with no list of its entries.
    pub async fn save_without_list(&self, id: RecordId, text: &str) {
        let write = async |tx: &S::Transaction| {
            let (first, rest) = text.as_bytes().split_at(text.len().min(10_000));
            let numbers = [1, text.len() as u64].map(u64::to_le_bytes).concat();
            let first = [&[0; 10], &numbers[..], first, &[0; 4]].concat();
            tx.set_versionstamped_value(space().pack(&(1, id, 0)), first);
            for (number, part) in (1..).zip(rest.chunks(10_000)) {
                tx.set(space().pack(&(1, id, number)), part.into());
            }
            for word in text.split_whitespace() {
                tx.set(space().pack(&(2, BY_WORD, word, id)), Vec::new());
            }
            tx.set(space().pack(&(2, BY_LENGTH, text.len(), id)), Vec::new());
            let change = space().pack_with_versionstamp(&(3, Versionstamp::incomplete(0), id));
            tx.set_versionstamped_key(change, pack(&(1, false)));
            for (counter, amount) in [(0, 1), (1, text.len() as i64), (2, 1)] {
                tx.add(space().pack(&(4, counter)), amount);
            }
            Ok(())
        };
        self.0.transact(write).await.unwrap();
    }
}

impl<S: Store, const RELEASE: u8> Texts<'_, S, RELEASE> {
    async fn try_save(&self, id: RecordId, text: &str) -> Result<(), Error> {
        self.0.transact(async |tx| self.1.save(tx, id, &Text(text.into())).await).await
    }

    pub async fn save(&self, id: RecordId, text: &str) {
        self.try_save(id, text).await.unwrap();
    }

    async fn delete(&self, id: RecordId) {
        self.0.transact(async |tx| self.1.delete(tx, id).await).await.unwrap();
    }

    async fn load(&self, id: RecordId) -> Option<String> {
        self.1.load(&self.0.begin(), id).await.unwrap().record.map(|text| text.0)
    }

    pub async fn containing(&self, word: &str) -> Vec<RecordId> {
        let (tx, scan) = (self.0.begin(), self.1.index_equal(BY_WORD, word));
        self.1.entries::<String>(&tx, scan).await.unwrap().iter().map(|entry| entry.1).collect()
    }

    fn release<const OTHER: u8>(&self) -> Texts<'_, S, OTHER> {
        Texts(self.0, RecordStore::new(space()))
    }

    pub async fn save_many(&self, ids: Range<RecordId>, text: &str) {
        let text = Text(text.into());
        let save =
            async |tx: &_| self.1.save_all(tx, ids.clone().map(|id| (id, Some(&text)))).await;
        self.0.transact(save).await.unwrap();
    }

    /// How many records have `word`, in any case. `None` if that index is not built.
    pub async fn count(&self, word: &str) -> Option<usize> {
        let scan = self.1.index_equal(BY_LOWER_CASE_WORD, word);
        match self.1.entries::<String>(&self.0.begin(), scan).await {
            Err(Error::IndexNotBuilt { index: BY_LOWER_CASE_WORD, .. }) => None,
            entries => Some(entries.unwrap().len()),
        }
    }

    async fn reindex(&self, limit: usize) {
        let mut cursor = None;
        while let Some(next) = self.reindex_step(cursor, limit).await.unwrap() {
            cursor = Some(next);
        }
    }

    async fn reindex_step(&self, from: Option<Bytes>, rows: usize) -> Result<Option<Bytes>, Error> {
        self.0.transact(async |tx| self.1.reindex(tx, from.clone(), rows).await).await
    }

    pub async fn audit(&self) -> Result<usize, Error> {
        self.1.audit(&self.0.begin()).await.map(|slots| slots.len())
    }
}

pub async fn queue_with(store: &impl Store, batches: &[&[u8]]) -> Queue {
    let queue = Queue::new(Subspace::from("jobs"));
    for batch in batches {
        let tx = begin(store);
        queue.push(&tx, batch.iter().map(|&item| vec![item]));
        tx.commit().await.unwrap();
    }
    queue
}

async fn refusal<T>(work: impl Future<Output = Result<T, Error>>) -> ClientError {
    match work.await.map(drop) {
        Err(Error::Client(error)) => error,
        other => panic!("{other:?}"),
    }
}

#[test]
fn indexes_and_counters_follow_the_records() {
    run(async |store| {
        let texts = Texts::with(&store, &["a b", "b c c", "c"]).await;
        assert_eq!(texts.containing("b").await, [0, 1]);
        texts.save(0, "c d e f").await;
        texts.delete(1).await;
        texts.delete(9).await;
        assert_eq!(texts.containing("b").await, [0; 0]);
        assert_eq!(texts.containing("c").await, [0, 2]);

        let tx = begin(&store);
        let longest = texts.1.index_between(BY_LENGTH, 0, 100).reverse().limit(1);
        assert_eq!(texts.1.entries(&tx, longest).await.unwrap(), [(7, 0)]);
        assert_eq!(texts.1.usage(&tx).await.unwrap(), Usage { records: 2, bytes: 8, changes: 5 });
        assert_eq!(texts.audit().await.unwrap(), 3);
    });
}

#[test]
fn long_records_grow_and_shrink() {
    run(async |store| {
        let texts = Texts::with(&store, &[]).await;
        for length in [250_000, 20_000, 10_001, 10_000, 9_994, 9_993, 0, 30_000] {
            texts.save(0, &" ".repeat(length)).await;
            assert_eq!(texts.load(0).await, Some(" ".repeat(length)));
            texts.audit().await.unwrap();
        }
        texts.delete(0).await;
        texts.audit().await.unwrap();
    });
}

#[test]
fn the_change_log_keeps_each_records_latest_change() {
    run(async |store| {
        let texts = Texts::with(&store, &["a", "b", "c"]).await;
        let changes = async |cursor| texts.1.changes(&begin(&store), cursor, 10).await.unwrap();
        let cursor = changes(None).await[2].at;
        assert_eq!(changes(Some(cursor)).await, []);
        texts.save(1, "d").await;
        texts.delete(0).await;
        texts.save(1, "e").await;
        let news =
            changes(Some(cursor)).await.into_iter().map(|c| (c.at.id, c.revision, c.deleted));
        assert_eq!(news.collect::<Vec<_>>(), [(0, 2, true), (1, 3, false)]);
    });
}

#[test]
fn no_cursor_outlives_the_records_that_its_device_has() {
    run(async |store| {
        let texts = Texts::with(&store, &["a", "b"]).await;
        let changes = async |cursor| texts.1.changes(&begin(&store), cursor, 10).await;
        let last = changes(None).await.unwrap()[1].at;
        Texts::with(&store, &["c", "d", "e"]).await;
        for cursor in [last, Cursor::through(last.stamp.version)] {
            assert!(matches!(changes(Some(cursor)).await, Err(Error::SyncAfresh)), "destroyed");
        }
        let afresh = changes(None).await.unwrap();
        assert_eq!(changes(Some(afresh[0].at)).await.unwrap(), afresh[1..]);

        let tx = begin(&store);
        tx.clear_range(range_of(&space()));
        tx.commit().await.unwrap();
        texts.save(0, "f").await;
        assert!(matches!(changes(Some(afresh[2].at)).await, Err(Error::SyncAfresh)), "cleared");
    });
}

#[test]
fn no_cursor_outlives_the_destruction_of_an_enclosing_store() {
    run(async |store| {
        Texts::with(&store, &[]).await;
        let inner = Texts::<_>(&store, RecordStore::new(space().subspace(&"inner")));
        let changes = async |cursor| inner.1.changes(&begin(&store), cursor, 10).await;
        inner.save_many(0..2, "old").await;
        let last = changes(None).await.unwrap()[1].at;
        for is_destroyed in [false, true] {
            if is_destroyed {
                Texts::with(&store, &[]).await;
            }
            inner.save_many(u64::from(is_destroyed)..2, "new").await;
            for cursor in [last, Cursor::through(last.stamp.version)] {
                let outcome = changes(Some(cursor)).await;
                assert_eq!(matches!(outcome, Err(Error::SyncAfresh)), is_destroyed, "{outcome:?}");
            }
        }
    });
}

#[test]
fn a_destroyed_store_keeps_only_its_marks() {
    run(async |store| {
        let (texts, tx) = (Texts::with(&store, &["a"]).await, begin(&store));
        let all = || Scan::of(KeyRange::prefix(space().bytes()));
        texts.1.destroy(&tx);
        assert_eq!(tx.scan(all()).await.unwrap(), []);
        tx.commit().await.unwrap();
        let rows = begin(&store).scan(all()).await.unwrap();
        assert!(rows.iter().all(|(key, _)| key.starts_with(&space().pack(&(4, 4)))), "{rows:?}");
    });
}

#[test]
fn the_audit_notices_any_row_that_is_missing_changed_or_extra() {
    run(async |store| {
        let texts = Texts::with(&store, &["a b", &" ".repeat(25_000), "c"]).await;
        // No record calls for the stamp that `destroy` leaves.
        let derived = Scan::of(KeyRange::new(space().pack(&0), space().pack(&(4, 4))));
        for (key, value) in begin(&store).scan(derived).await.unwrap() {
            let longer = |bytes: &[u8]| [bytes, &[0x14]].concat();
            for damage in ["missing", "changed", "extra"] {
                let (tx, repair) = (begin(&store), begin(&store));
                match damage {
                    "missing" => tx.clear(key.to_vec()),
                    "changed" => tx.set(key.to_vec(), longer(&value)),
                    _ => tx.set(longer(&key), value.to_vec()),
                }
                tx.commit().await.unwrap();
                let audit = texts.audit().await;
                assert!(matches!(audit, Err(Error::Inconsistent(_))), "{damage} {key:?}");
                repair.clear(longer(&key));
                repair.set(key.to_vec(), value.to_vec());
                repair.commit().await.unwrap();
                texts.audit().await.unwrap();
            }
        }
    });
}

#[test]
fn of_two_writes_of_one_record_at_once_the_second_is_refused() {
    run(async |store| {
        let texts = Texts::with(&store, &["old", "old"]).await;
        let (tx, records, first, second) =
            (begin(&store), &texts.1, Text("a".into()), Text("b".into()));
        let outcomes = [
            join(records.save(&tx, 0, &first), records.save(&tx, 0, &second)).await,
            join(records.save(&tx, 1, &first), records.delete(&tx, 1)).await,
            join(records.save(&tx, 2, &first), records.save(&tx, 2, &second)).await,
        ];
        assert!(outcomes.iter().all(|(this, that)| this.is_ok() != that.is_ok()), "{outcomes:?}");
        let twice = records.save_all(&tx, [(3, Some(&first)), (3, Some(&second))]).await;
        assert!(matches!(twice, Err(Error::Refused(_))), "{twice:?}");
        tx.commit().await.unwrap();
        assert_eq!(texts.audit().await.unwrap(), 3);
    });
}

#[test]
fn a_save_that_overlaps_with_destroying_the_store_writes_all_its_entries() {
    run(async |store| {
        let texts = Texts::with(&store, &["kept old", "other"]).await;
        let (tx, new) = (begin(&store), Text("kept new".into()));
        join(texts.1.save(&tx, 0, &new), async { texts.1.destroy(&tx) }).await.0.unwrap();
        tx.commit().await.unwrap();
        assert_eq!((texts.audit().await.unwrap(), texts.containing("kept").await), (1, vec![0]));
    });
}

#[test]
fn a_pop_or_a_save_that_the_commit_overtakes_fails() {
    run(async |store| {
        let (texts, queue) =
            (Texts::with(&store, &["old"]).await, queue_with(&store, &[b"a"]).await);
        let (tx, new) = (begin(&store), Text("new".into()));
        tx.read_version().await.unwrap();
        let ((popped, saved), committed) =
            join(join(queue.pop(&tx), texts.1.save(&tx, 0, &new)), tx.commit()).await;
        committed.unwrap();
        assert_eq!(popped.is_ok(), queue.peek(&begin(&store), 1).await.unwrap().is_empty());
        assert_eq!(saved.is_ok(), texts.load(0).await.unwrap() == "new");
    });
}

#[test]
fn two_releases_side_by_side_leave_no_entry_of_each_other_behind() {
    run(async |store| {
        let old = Texts::with(&store, &["Milk and tea"]).await;
        let new = old.next_release();
        new.save(0, "Milk and Eggs").await;
        new.audit().await.unwrap();
        old.save(0, "Eggs").await;
        old.audit().await.unwrap();
        assert!(matches!(new.audit().await, Err(Error::Inconsistent(_))));
        new.delete(0).await;
        assert_eq!((old.audit().await.unwrap(), new.audit().await.unwrap()), (1, 1));
    });
}

#[test]
fn a_record_without_a_list_is_read_and_leaves_no_entry_behind() {
    run(async |store| {
        let old = Texts::with(&store, &[]).await;
        let long = "Tea ".repeat(6000);
        // The packed 20 ends in the packed 0.
        for (id, text) in [(0, "Milk tea"), (20, "Milk"), (u64::MAX, &long)] {
            old.save_without_list(id, text).await;
            assert_eq!(old.load(id).await.unwrap(), text);
        }
        old.audit().await.unwrap();
        old.save(0, "Milk eggs").await;
        old.audit().await.unwrap();
        let new = old.next_release();
        new.save(20, "Milk").await;
        new.delete(0).await;
        new.delete(u64::MAX).await;
        new.audit().await.unwrap();
    });
}

#[test]
fn reindexing_brings_every_record_into_line_with_the_present_definitions() {
    run(async |store| {
        for limit in [1, 3, 100] {
            let old = Texts::with(&store, &["Milk tea", "gone", "Eggs"]).await;
            old.delete(1).await;
            old.save_without_list(3, "Tea for two").await;
            let tx = begin(&store);
            (0..5).for_each(|id| tx.set(space().pack(&(2, BY_WORD, "stale", id)), Vec::new()));
            tx.commit().await.unwrap();
            let new = old.next_release();
            new.save(2, "Eggs").await;
            new.reindex(limit).await;
            assert_eq!(new.audit().await.unwrap(), 4);
            assert_eq!(new.1.load(&begin(&store), 2).await.unwrap().revision(), 2);
        }
    });
}

#[test]
fn a_cursor_that_is_carried_to_other_definitions_leaves_no_stale_entry() {
    run(async |store| {
        let mut outcomes = Vec::new();
        // The first release stops after each of the store's rows in turn.
        for rows in 1..=7 {
            let old = Texts::with(&store, &[]).await;
            old.save_without_list(0, "Milk tea").await;
            old.save_without_list(1, "Eggs").await;
            let cursor = old.reindex_step(None, rows).await.unwrap();

            let new = old.next_release();
            let resumed = new.reindex_step(cursor, 100).await;
            new.delete(0).await;
            let milk = begin(&store).scan(new.1.index_equal(BY_WORD, "Milk")).await.unwrap();
            assert!(milk.is_empty(), "a stale entry, after {rows} rows");
            new.reindex(3).await;
            new.audit().await.unwrap();
            outcomes.push(resumed);
        }
        assert!(outcomes.iter().all(|it| matches!(it, Err(Error::Refused(_)))), "{outcomes:?}");
    });
}

#[test]
fn a_cursor_is_good_for_any_handle_of_its_store_and_for_no_other_store() {
    run(async |store| {
        let texts = Texts::with(&store, &["Milk tea"]).await;
        let cursor = texts.reindex_step(None, 1).await.unwrap();
        let open = |space| Texts::<_>(&store, RecordStore::new(space));
        open(space()).reindex_step(cursor.clone(), 1).await.unwrap();
        let elsewhere = open(Subspace::from("other")).reindex_step(cursor, 1).await;
        assert!(matches!(elsewhere, Err(Error::Refused(_))), "{elsewhere:?}");

        // As 9d21692 made them.
        let bare = texts.reindex_step(Some(space().pack(&(2,)).into()), 1).await;
        assert!(matches!(bare, Err(Error::Refused(_))), "{bare:?}");
    });
}

#[test]
fn a_record_without_a_list_in_a_large_store_is_refused_until_that_is_reindexed() {
    run(async |store| {
        let texts = Texts::with(&store, &[]).await;
        for id in 0..300 {
            let words = Vec::from_iter((0..20).map(|word| format!("{word:01000}")));
            texts.save_without_list(id, &words.join(" ")).await;
        }
        let refused = texts.try_save(0, "new").await;
        assert!(
            matches!(&refused, Err(Error::Refused(why)) if why.contains("reindex")),
            "{refused:?}"
        );
        texts.reindex(200).await;
        texts.save(0, "new").await;
        texts.audit().await.unwrap();
    });
}

/// Through each step of adding an index, a query gives every record or fails.
async fn add_an_index<const OLD: u8, const NEW: u8>(store: &impl Store, padding: usize) {
    let (texts, text) = (Texts::with(store, &[]).await, format!("Milk{}", " ".repeat(padding)));
    let (old, new) = (texts.release::<OLD>(), texts.release::<NEW>());
    old.save_many(0..60, &text).await;
    assert_eq!(old.containing("Milk").await.len(), 60);
    assert_eq!(new.count("milk").await, None);
    new.save_many(20..40, &text).await;
    let mut cursor = None;
    while let Some(next) = new.reindex_step(cursor, 40).await.unwrap() {
        cursor = Some(next);
        let count = new.count("milk").await;
        assert!(matches!(count, None | Some(60)), "{count:?} of 60 records");
    }
    assert_eq!(new.count("milk").await, Some(60));
    old.save(60, "Milk").await;
    assert_eq!(new.count("milk").await, (NEW == 4).then_some(61));
    new.delete(60).await;
    assert_eq!(new.count("milk").await, Some(60));
    new.audit().await.unwrap();
}

#[test]
fn a_query_on_an_index_that_is_half_built_fails() {
    run(async |store| {
        for padding in [0, 20_000] {
            add_an_index::<1, 2>(&store, padding).await;
            add_an_index::<1, 4>(&store, padding).await;
            add_an_index::<3, 4>(&store, padding).await;
        }
    });
}

#[test]
fn in_a_large_store_a_version_notices_one_record_of_another_release_wherever_it_is() {
    run(async |store| {
        let (old, text) = (Texts::with(&store, &[]).await, "Milk".to_owned() + &" ".repeat(20_000));
        let new = old.release::<4>();
        new.save_many(0..30, &text).await;
        old.save(30, "Milk").await;
        new.save_many(31..60, &text).await;
        assert_eq!(new.count("milk").await, Some(60));
    });
}

#[test]
fn the_oldest_records_do_not_vouch_for_an_index_in_which_they_do_not_belong() {
    run(async |store| {
        let (old, blank) = (Texts::with(&store, &[]).await, " ".repeat(20_000));
        old.save_many(0..30, &blank).await;
        old.save(30, "Milk").await;
        old.next_release().save_many(31..60, &blank).await;
        assert_eq!(old.next_release().count("milk").await, None);
    });
}

#[test]
fn a_complete_index_with_no_entry_for_the_oldest_megabytes_answers() {
    run(async |store| {
        let texts = Texts::with(&store, &[]).await;
        texts.save_many(0..200, &" ".repeat(20_000)).await;
        texts.save(200, "Milk").await;
        assert_eq!(texts.containing("Milk").await, [200]);
    });
}

#[test]
fn an_index_without_a_version_is_refused_from_the_first_step_of_its_build_to_the_last() {
    run(async |store| {
        let (old, blank) = (Texts::with(&store, &[]).await, " ".repeat(20_000));
        let new = old.next_release();
        // Only in the middle of the change log are there records that belong in the new index.
        old.save_many(100..250, &blank).await;
        old.save_many(0..10, "Milk").await;
        old.save_many(250..270, &blank).await;
        let mut cursor = None;
        while let Some(next) = new.reindex_step(cursor, 100).await.unwrap() {
            cursor = Some(next);
            let count = new.count("milk").await;
            assert!(matches!(count, None | Some(10)), "{count:?} of 10 records");
        }
        assert_eq!(new.count("milk").await, Some(10));
    });
}

#[test]
fn reindexing_that_is_left_unfinished_stops_no_query_on_a_complete_index() {
    run(async |store| {
        let texts = Texts::with(&store, &[]).await;
        texts.save_many(0..200, &format!("Milk{}", " ".repeat(20_000))).await;
        texts.reindex_step(None, 10).await.unwrap();
        assert_eq!(texts.containing("Milk").await.len(), 200);
    });
}

#[test]
fn without_a_version_one_outdated_record_is_noticed_in_a_store_of_any_size() {
    run(async |store| {
        let (old, blank) = (Texts::with(&store, &[]).await, " ".repeat(20_000));
        let new = old.next_release();
        new.save_many(1..150, &blank).await;
        old.save(0, "Milk").await;
        new.save_many(150..170, "").await;
        assert_eq!(new.count("milk").await, None, "in a large store");
        new.save_many(1..150, "").await;
        assert_eq!(new.count("milk").await, None, "in a store that has shrunk");
        new.save(0, "Milk").await;
        assert_eq!(new.count("milk").await, Some(1));
    });
}

#[test]
fn reindexing_keeps_what_a_release_does_not_know_of_a_record() {
    struct FirstWord(String);
    impl Record for FirstWord {
        fn encode(&self) -> Vec<u8> {
            self.0.clone().into()
        }
        fn decode(bytes: Bytes) -> Option<Self> {
            Some(Self(str::from_utf8(&bytes).ok()?.split(' ').next()?.into()))
        }
        fn index(&self, entries: &mut IndexEntries<'_>) {
            entries.add(BY_WORD, &self.0);
        }
    }
    run(async |store| {
        let texts = Texts::with(&store, &["Milk and more"]).await;
        let older = RecordStore::<FirstWord>::new(space());
        store.transact(async |tx| older.reindex(tx, None, 100).await).await.unwrap();
        older.audit(&begin(&store)).await.unwrap();
        assert_eq!(texts.load(0).await.unwrap(), "Milk and more");
    });
}

#[test]
fn a_save_that_overlaps_with_destroying_an_enclosing_store_writes_all_its_entries() {
    run(async |store| {
        let outer = Texts::with(&store, &[]).await;
        let inner = Texts::<_>(&store, RecordStore::new(space().subspace(&"inner")));
        inner.save(0, "kept old").await;
        let (tx, new) = (begin(&store), Text("kept new".into()));
        join(inner.1.save(&tx, 0, &new), async { outer.1.destroy(&tx) }).await.0.unwrap();
        tx.commit().await.unwrap();
        assert_eq!(inner.containing("kept").await, [0]);
    });
}

#[test]
fn a_save_that_is_never_committed_vouches_for_nothing() {
    run(async |store| {
        let new = Texts::with(&store, &["Milk"]).await.next_release();
        new.save(1, "Tea").await;
        let (tx, scan) = (begin(&store), new.1.index(BY_LOWER_CASE_WORD));
        new.1.save(&tx, 0, &Text("Milk".into())).await.unwrap();
        assert_eq!(new.1.entries::<String>(&tx, scan).await.unwrap().len(), 2);
        assert_eq!(new.count("milk").await, None);
    });
}

#[test]
fn a_client_that_has_compared_an_index_notices_another_releases_reindex() {
    run(async |store| {
        let old = Texts::with(&store, &[]).await;
        let new = old.next_release();
        new.save(0, "Milk").await;
        assert_eq!(new.count("milk").await, Some(1));
        old.reindex(99).await;
        assert_eq!(new.count("milk").await, None);
    });
}

#[test]
fn a_transaction_learns_nothing_from_a_query_at_a_later_version() {
    run(async |store| {
        let (new, tx) = (Texts::with(&store, &["Milk"]).await.next_release(), begin(&store));
        tx.read_version().await.unwrap();
        new.reindex(10).await;
        assert_eq!(new.count("milk").await, Some(1));
        let early = new.1.entries::<String>(&tx, new.1.index(BY_LOWER_CASE_WORD)).await;
        assert!(matches!(early, Err(Error::IndexNotBuilt { .. })), "{early:?}");
    });
}

#[test]
fn a_query_sees_its_own_saves_and_conflicts_with_no_writer_of_other_values() {
    run(async |store| {
        for padding in [0, 20_000] {
            let texts = Texts::with(&store, &[]).await;
            texts.save_many(0..60, &format!("a{}", " ".repeat(padding))).await;
            let (tx, scan) = (begin(&store), texts.1.index_equal(BY_WORD, "b"));
            for id in [0, 1, 59] {
                texts.1.save(&tx, id, &Text("b".into())).await.unwrap();
            }
            assert_eq!(texts.1.entries::<String>(&tx, scan).await.unwrap().len(), 3);
            texts.save(2, "c").await;
            tx.commit().await.unwrap();
        }
    });
}

/// A query finds nothing, and its transaction acts on that, while an older release saves a record that matches.
async fn query_beside_a_save<const OLD: u8, const NEW: u8>(store: &impl Store) {
    let (texts, tx) = (Texts::with(store, &[]).await, begin(store));
    let new = texts.release::<NEW>();
    let query = async |tx| {
        let found = new.1.entries::<String>(tx, new.1.index_equal(BY_LOWER_CASE_WORD, "milk"));
        assert_eq!(found.await.unwrap(), []);
        Transaction::set(tx, b"has no milk".into(), Vec::new());
    };
    query(&tx).await;
    new.save(0, "Tea").await;
    tx.commit().await.expect("its own release's saves of other values do not conflict");

    let tx = begin(store);
    query(&tx).await;
    texts.release::<OLD>().save(1, "Milk").await;
    assert!(tx.commit().await.is_err(), "a commit rests on a query that has missed a record");
}

#[test]
fn a_query_conflicts_with_a_save_by_a_release_that_lacks_its_index() {
    run(async |store| {
        query_beside_a_save::<1, 4>(&store).await;
        query_beside_a_save::<3, 4>(&store).await;
    });
}

#[test]
fn a_query_on_an_index_without_a_version_conflicts_with_a_release_that_lacks_it() {
    run(async |store| query_beside_a_save::<1, 2>(&store).await);
}

#[test]
fn a_reader_of_the_usage_conflicts_with_a_save_that_changes_no_size() {
    run(async |store| {
        let (texts, tx) = (Texts::with(&store, &["Milk"]).await, begin(&store));
        texts.1.usage(&tx).await.unwrap();
        tx.set(b"has had one change".into(), Vec::new());
        texts.save(0, "Eggs").await;
        assert!(tx.commit().await.is_err());
    });
}

#[test]
fn recounting_mends_what_a_double_save_of_an_earlier_build_left() {
    run(async |store| {
        let texts = Texts::with(&store, &[]).await;
        texts.save_many(1..250, "a").await;
        texts.save_without_list(0, &" ".repeat(25_000)).await;
        let (tx, log) = (begin(&store), range_of(&space().subspace(&3)));
        tx.clear(tx.scan(Scan::of(log).reverse().limit(1)).await.unwrap()[0].0.to_vec());
        tx.clear(space().pack(&(2, BY_LENGTH, 25_000, 0)));
        tx.commit().await.unwrap();
        texts.save_without_list(0, "short").await;
        assert_eq!(texts.1.usage(&begin(&store)).await.unwrap().records, 251);

        let writer = async {
            for id in [3, 260, 200, 3] {
                texts.save(id, "longer").await;
            }
        };
        join(texts.1.recount(&store), writer).await.0.unwrap();
        assert_eq!(texts.audit().await.unwrap(), 251);
    });
}

#[test]
fn competing_consumers_take_each_item_once() {
    run(async |store| {
        let items = Vec::from_iter(0..60);
        let queue = queue_with(&store, &[&items[..30], &items[30..]]).await;
        let first = store.transact(async |tx| queue.pop(tx).await).await.unwrap();
        assert_eq!(first.unwrap()[..], [0]);

        let consume = async |consumer| {
            let mut taken = Vec::new();
            while let Some(item) =
                store.transact(async |tx| queue.pop_among(tx, 3, consumer).await).await?
            {
                taken.push(item[0]);
            }
            Ok::<_, Error>(taken)
        };
        let mut taken = try_join_all((0..5).map(consume)).await.unwrap().concat();
        taken.sort();
        assert_eq!(taken, items[1..]);
    });
}

#[test]
fn pops_at_once_take_the_oldest_items_once_each() {
    run(async |store| {
        let items = Vec::from_iter(0..20);
        let queue = queue_with(&store, &[&items]).await;
        for (pops, expected) in [(12, &items[..12]), (12, &items[12..])] {
            let tx = begin(&store);
            let taken = try_join_all((0..pops).map(|_| queue.pop(&tx))).await.unwrap();
            tx.commit().await.unwrap();
            let mut taken = Vec::from_iter(taken.iter().flatten().map(|item| item[0]));
            taken.sort();
            assert_eq!(taken, expected);
        }
    });
}

#[test]
fn a_transaction_that_has_pushed_sees_just_the_older_items() {
    run(async |store| {
        let (queue, tx) = (queue_with(&store, &[b"a", b"b"]).await, begin(&store));
        // With so many writes, the client indexes them at the next read, before it has its version.
        queue.push(&tx, vec![b"c".to_vec(); 100]);
        tx.get(b"other".into()).await.unwrap();
        assert_eq!(queue.peek(&tx, 5).await.unwrap(), ["a", "b"]);
        assert_eq!(queue.pop_among(&tx, 5, 1).await.unwrap().unwrap(), "b");
        assert_eq!(queue.pop(&tx).await.unwrap().unwrap(), "a");
        assert_eq!(refusal(queue.pop(&tx)).await, ClientError::Unreadable);
        tx.commit().await.unwrap();
        assert_eq!(queue.peek(&begin(&store), 200).await.unwrap(), ["c"; 100]);
    });
}

#[test]
fn pushes_in_one_transaction_keep_every_item_in_order() {
    run(async |store| {
        let (queue, tx) = (queue_with(&store, &[]).await, begin(&store));
        let item = |number: u32| number.to_le_bytes().to_vec();
        for numbers in [0..1, 1..3, 3..70_000] {
            queue.push(&tx, numbers.map(item));
        }
        tx.commit().await.unwrap();
        let items = queue.peek(&begin(&store), usize::MAX).await.unwrap();
        assert!(items.into_iter().eq((0..70_000).map(item)));
    });
}

#[test]
fn the_store_in_memory_refuses_what_the_client_does() {
    run(async |store| {
        let (Texts(_, texts), tx) = (Texts::with(&store, &["a"]).await, begin(&store));
        let backwards = texts.index_between(BY_LENGTH, 9, 1);
        assert_eq!(refusal(tx.scan(backwards.clone())).await, ClientError::ReversedRange);

        texts.save(&tx, 1, &Text("b".into())).await.unwrap();
        assert_eq!(refusal(tx.get(space().pack(&(1, 1, 0)))).await, ClientError::Unreadable);
        assert_eq!(texts.load(&tx, 1).await.unwrap().record, Some(Text("b".into())));
        assert_eq!(refusal(texts.changes(&tx, None, 2)).await, ClientError::Unreadable);
        assert_eq!(texts.changes(&tx, None, 1).await.unwrap().len(), 1);

        tx.clear_range(backwards.range);
        assert_eq!(refusal(tx.commit()).await, ClientError::ReversedRange);
    });
}

#[test]
fn the_store_in_memory_reads_as_the_client_does() {
    run(async |store| {
        let (queue, tx) = (queue_with(&store, &[b"ab"]).await, begin(&store));
        let first = || Scan::of(range_of(&Subspace::from("jobs"))).limit(1);
        queue.push(&tx, [b"c".to_vec()]);
        let scan = refusal(tx.scan(first().snapshot())).await;
        assert_eq!(
            scan,
            ClientError::Unreadable,
            "without a read version, a push could sort anywhere"
        );
        tx.read_version().await.unwrap();
        assert_eq!(tx.scan(first()).await.unwrap()[0].1, "a");

        let (read, ()) =
            join(tx.get(b"key".into()), async { tx.set(b"key".into(), vec![1]) }).await;
        assert_eq!(read.unwrap(), None, "a read saw a write that came after it");

        let rival = begin(&store);
        assert_eq!(queue.pop_among(&rival, 2, 1).await.unwrap().unwrap(), "b");
        rival.commit().await.unwrap();
        tx.commit().await.expect("a scan depends on nothing beyond its limit");
    });
}

#[test]
fn a_counter_refuses_a_whole_transaction_at_its_bound_and_may_move_toward_it() {
    run(async |store| {
        let counter = Counter::new(Subspace::from("used"), 0..=2);
        let [first, second, third] = [(); 3].map(|()| begin(&store));
        for tx in [&first, &second, &third] {
            assert_eq!(counter.peek(tx).await.unwrap(), 0);
            counter.add(tx, 1);
        }
        third.set(b"key".into(), vec![1]);
        first.commit().await.unwrap();
        second.commit().await.expect("bounded adds do not conflict");
        let refusal = third.commit().await.unwrap_err();
        assert!(refusal.is_bound_passed() && !refusal.may_have_committed(), "{refusal}");

        let tx = begin(&store);
        assert_eq!(tx.get(b"key".into()).await.unwrap(), None);
        counter.set(&tx, 9);
        counter.add(&tx, -1);
        tx.commit().await.unwrap();
        assert_eq!(counter.get(&begin(&store)).await.unwrap(), 8);
    });
}
