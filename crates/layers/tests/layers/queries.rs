//! Pages, totals, the bounds of queries, and schemas that are made at run time.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use ledgerline_layers::{
    Error, Result, Scan, Store, Transaction,
    memory::MemoryStore,
    range_of,
    records::{
        AnyValue, Codec, Continuation, IndexEntries, IndexId, Indexes, Page, RecordId, RecordStore,
        Schema, Total,
    },
    tuple::{pack, unpack},
};

use super::run;

const BY_FOLDER: IndexId = 0;
const BY_FOLDER_AND_SIZE: IndexId = 300;

/// A folder and a size.
type File = (String, i64);

/// The flag says whether it gives the sizes as amounts. Without, it also spells some folders otherwise.
struct Files(bool);

impl Codec<File> for Files {
    fn encode(&self, file: &File) -> Result<Vec<u8>> {
        Ok(pack(file))
    }

    fn decode(&self, bytes: Bytes) -> Result<File> {
        Ok(unpack(&bytes)?)
    }

    fn index(&self, file: &File, entries: &mut IndexEntries<'_>) -> Result<()> {
        match self.0 {
            true => entries.add_amount(BY_FOLDER, &file.0, file.1),
            false => entries.add(BY_FOLDER, file.0.replace('3', "x")),
        }
        entries.add(BY_FOLDER_AND_SIZE, file);
        Ok(())
    }
}

fn files(has_amounts: bool, indexes: Indexes<'_>) -> RecordStore<File> {
    RecordStore::with_schema("files".into(), Schema::new(Arc::new(Files(has_amounts)), indexes))
}

const PLAIN: Indexes<'_> =
    Indexes { versions: &[(BY_FOLDER, 1)], unique: &[], aggregate: &[], expiry: None };
const SUMMED: Indexes<'_> = Indexes { aggregate: &[BY_FOLDER], ..PLAIN };

async fn save(store: &MemoryStore, files: &RecordStore<File>, all: &[(RecordId, &str, i64)]) {
    for &(id, folder, size) in all {
        store.transact(async |tx| files.save(tx, id, &(folder.into(), size)).await).await.unwrap();
    }
}

fn is_refused<T>(outcome: Result<T>) -> bool {
    matches!(outcome, Err(Error::Refused(_)))
}

#[test]
fn pages_give_each_entry_once_in_either_direction() {
    run(async |store| {
        let files = files(false, PLAIN);
        let all = Vec::from_iter((0..12).map(|id| (id, ["a", "b", "b\0"][id as usize % 3], 0)));
        save(&store, &files, &all).await;
        let scans = [files.index(BY_FOLDER), files.index_equal(BY_FOLDER, "b")];
        for scan in scans.into_iter().flat_map(|scan| [scan.clone().reverse(), scan]) {
            let whole = files.entries::<String>(&store.begin(), scan.clone()).await.unwrap();
            for size in [1, 3, 4, 12, usize::MAX] {
                let (mut pages, mut after) = (Vec::new(), None::<Continuation>);
                while pages.is_empty() || after.is_some() {
                    let (tx, scan) = (store.begin(), scan.clone().limit(size));
                    let Page { items, next } = files.page(&tx, scan, after.as_ref()).await.unwrap();
                    after = next.map(|it| it.to_string().parse().unwrap());
                    pages.push(items);
                }
                assert_eq!(pages, Vec::from_iter(whole.chunks(size)));
            }
        }
    });
}

#[test]
fn a_continuation_outlives_its_record_and_leads_into_no_other_query() {
    run(async |store| {
        let files = files(false, PLAIN);
        save(&store, &files, &[(1, "a", 0), (2, "a", 0), (3, "b", 0)]).await;
        let page = async |folder, after| {
            let scan = files.index_equal(BY_FOLDER, folder).limit(1);
            files.page::<String>(&store.begin(), scan, after).await
        };
        let after = page("a", None).await.unwrap().next;
        store.transact(async |tx| files.delete(tx, 1).await).await.unwrap();
        assert_eq!(page("a", after.as_ref()).await.unwrap().items, [("a".into(), 2)]);
        assert!(is_refused(page("b", after.as_ref()).await));
        assert!(is_refused("page 2".parse::<Continuation>()));
        let empty = files.index(BY_FOLDER).limit(0);
        assert!(is_refused(files.page::<String>(&store.begin(), empty, None).await));
    });
}

#[test]
fn bounds_that_could_never_find_an_entry_are_refused() {
    run(async |store| {
        let (files, index) = (files(false, PLAIN), BY_FOLDER_AND_SIZE);
        save(&store, &files, &[(1, "a", 5), (2, "a", -1), (3, "a\0", 0), (4, "ab", 0)]).await;
        let tx = store.begin();
        let folders = async |scan| files.entries::<String>(&tx, scan).await;
        assert!(is_refused(folders(files.index_between(BY_FOLDER, ("a", 2), ("a", 9))).await));
        assert!(is_refused(folders(files.index_between(BY_FOLDER, -1, 300)).await));
        assert!(is_refused(folders(files.index_equal(BY_FOLDER, &b"a"[..])).await));
        assert!(is_refused(folders(files.index_prefix(BY_FOLDER, "a")).await));
        assert_eq!(folders(files.index_between(BY_FOLDER, "x", "z")).await.unwrap(), []);

        let ids = async |scan| {
            let found = files.entries::<File>(&tx, scan).await;
            found.map(|found| Vec::from_iter(found.into_iter().map(|it| it.1)))
        };
        assert!(is_refused(ids(files.index_equal(index, "a")).await));
        assert!(is_refused(ids(files.index_equal(index, ("a",))).await));
        for (scan, expected) in [
            (files.index_prefix(index, "a"), &[2, 1][..]),
            (files.index_prefix(index, ("a",)), &[2, 1]),
            (files.index_prefix(index, ("a", 5)), &[1]),
            (files.index_prefix(index, "x"), &[]),
            (files.index_equal(index, ("a", 6)), &[]),
            (files.index_between(index, ("x",), ("z",)), &[]),
        ] {
            assert_eq!(ids(scan).await.unwrap(), expected);
        }
        let any = files.entries::<AnyValue>(&tx, files.index_equal(BY_FOLDER, "ab")).await;
        assert_eq!(any.unwrap(), [(AnyValue::Text("ab".into()), 4)]);
    });
}

#[test]
fn totals_follow_saves_and_deletes_and_leave_no_row_behind() {
    run(async |store| {
        let files = files(true, SUMMED);
        save(&store, &files, &[(1, "a", 5), (2, "a", -7), (3, "b", i64::MIN), (4, "c", 0)]).await;
        save(&store, &files, &[(4, "a", 1), (1, "a", 2)]).await;
        let (tx, scan) = (store.begin(), files.index(BY_FOLDER).limit(1));
        let first = files.totals::<String>(&tx, scan.clone(), None).await.unwrap();
        let second = files.totals::<String>(&tx, scan, first.next.as_ref()).await.unwrap();
        assert_eq!(first.items, [("a".into(), Total { count: 3, sum: -4 })]);
        let items = vec![("b".into(), Total { count: 1, sum: i64::MIN })];
        assert_eq!(second, Page { items, next: None });
        assert!(is_refused(files.total(&tx, BY_FOLDER_AND_SIZE, "a").await));
        files.audit(&tx).await.unwrap();

        files.save_all(&tx, (1..=4).map(|id| (id, None))).await.unwrap();
        assert_eq!(files.total(&tx, BY_FOLDER, "a").await.unwrap(), Total::default());
        tx.commit().await.unwrap();
        let totals = Scan::of(range_of(&("files", 6).into()));
        assert_eq!(store.begin().scan(totals).await.unwrap(), []);
    });
}

#[test]
fn saves_do_not_conflict_over_a_total_but_a_quota_does() {
    run(async |store| {
        let (files, file) = (files(true, SUMMED), ("a".to_owned(), 1));
        let [quota, this, that] = [(); 3].map(|()| store.begin());
        assert_eq!(files.total(&quota, BY_FOLDER, "a").await.unwrap().count, 0);
        for (id, tx) in (0..).zip([&quota, &this, &that]) {
            files.save(tx, id, &file).await.unwrap();
        }
        this.commit().await.and(that.commit().await).unwrap();
        quota.commit().await.unwrap_err();
    });
}

#[test]
fn an_index_that_becomes_aggregate_or_unique_must_be_built_again() {
    run(async |store| {
        let (plain, summed) = (files(false, PLAIN), files(true, SUMMED));
        let all = Vec::from_iter((0..200).map(|id| (id, "a", 2)));
        save(&store, &plain, &all).await;
        let total = async || summed.total(&store.begin(), BY_FOLDER, "a").await;
        assert!(matches!(total().await, Err(Error::IndexNotBuilt { .. })));
        summed.build_indexes(&store, 2).await.unwrap();
        assert_eq!(total().await.unwrap(), Total { count: 200, sum: 400 });
        // Its hint is at the end of the log, and all the outdated records lie behind that.
        store.transact(async |tx| plain.reindex(tx, None, 9999).await).await.unwrap();
        plain.audit(&store.begin()).await.unwrap();
        summed.build_indexes(&store, 2).await.unwrap();
        assert_eq!(total().await.unwrap().count, 200);

        let unique = files(false, Indexes { unique: &[BY_FOLDER], ..PLAIN });
        assert!(matches!(unique.build_indexes(&store, 2).await, Err(Error::Duplicate { .. })));
        let file = ("z".to_owned(), 1);
        let unversioned = files(false, Indexes { unique: &[BY_FOLDER_AND_SIZE], ..PLAIN });
        assert!(is_refused(unversioned.save(&store.begin(), 0, &file).await));
        assert!(is_refused(files(true, PLAIN).save(&store.begin(), 0, &file).await));
    });
}

#[test]
fn queries_are_exact_while_a_few_records_are_of_the_previous_release() {
    run(async |store| {
        // The previous release has other folders in the same index, and no totals.
        let (old, new) = (files(false, PLAIN), files(true, SUMMED));
        let mut model = BTreeMap::new();
        for step in 0..3000u64 {
            let (id, file) = (step * 7 % 2500, (format!("{}", step % 5), step as i64));
            let is_old = step % 100 == 3;
            let (tx, files) = (store.begin(), if is_old { &old } else { &new });
            files.save(&tx, id, &file).await.unwrap();
            tx.commit().await.unwrap();
            model.insert(id, file);
            if step % 250 != 3 {
                continue;
            }
            let tx = store.begin();
            let mut entries = Vec::from_iter(model.iter().map(|(id, it)| (it.0.clone(), *id)));
            entries.sort();
            let last = new.entries(&tx, new.index(BY_FOLDER).reverse().limit(9)).await.unwrap();
            assert!(last.iter().eq(entries.iter().rev().take(9)), "after {step} saves");
            let sizes = Vec::from_iter(model.values().filter(|it| it.0 == "3").map(|it| it.1));
            let total = Total { count: sizes.len() as u64, sum: sizes.iter().sum() };
            assert_eq!(new.total(&tx, BY_FOLDER, "3").await.unwrap(), total);
        }
        store.take_read();
        let quota = store.begin();
        new.total(&quota, BY_FOLDER, "3").await.unwrap();
        assert!(store.take_read().rows < 50, "the client searches again");

        // This writes nothing where the total is stored.
        store.transact(async |tx| new.delete(tx, 2903 * 7 % 2500).await).await.unwrap();
        quota.set(b"has room".into(), Vec::new());
        quota.commit().await.unwrap_err();
    });
}

#[test]
fn no_slow_or_abandoned_transaction_makes_a_client_lose_track_of_such_a_record() {
    run(async |store| {
        let (old, new) = (files(false, PLAIN), files(true, SUMMED));
        let count = async |tx: &_| new.total(tx, BY_FOLDER, "3").await.unwrap().count;
        let large = ("x".repeat(9000), 0);
        let fill = async |tx: &_| new.save_all(tx, (10..140).map(|id| (id, Some(&large)))).await;
        save(&store, &old, &[(1, "3", 0), (2, "3", 0)]).await;
        store.transact(fill).await.unwrap();
        let (slow, abandoned) = (store.begin(), store.begin());
        slow.read_version().await.unwrap();
        save(&store, &new, &[(1, "a", 0)]).await;
        save(&store, &old, &[(3, "3", 0), (4, "3", 0)]).await;
        new.delete(&abandoned, 2).await.unwrap();
        assert_eq!(count(&abandoned).await, 2);
        assert_eq!(count(&slow).await, 2);
        assert_eq!(count(&store.begin()).await, 3);
    });
}
