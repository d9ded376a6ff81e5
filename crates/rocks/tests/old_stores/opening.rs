//! Opening a store of RocksDB's that is damaged, or whose layout is unknown, loses nothing in it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::executor::block_on;
use ledgerline_engine::{Custody, Engine, EngineError, Header, NativeEngine, Place, SimpleBatch};

use crate::converting;
use crate::old_store::{OldStore, known_tables};

const MEMORY_BYTES: usize = 32 << 20;
const RESERVE_BYTES: u64 = MEMORY_BYTES as u64 / 2;

fn numbered_key(number: u32) -> Vec<u8> {
    format!("a/long/shared/prefix/{number:08}").into_bytes()
}

/// Five durable writes, each with a table and values of its own. Returns the store's folder.
async fn five_flushes(folder: &Path) -> PathBuf {
    let engine = OldStore::new(folder);
    engine.open().await.unwrap();
    for write in 0..5 {
        let rows = (100 * write..100 * (write + 1)).map(|n| (numbered_key(n), Some(vec![7; 9000])));
        let batch = SimpleBatch { clears: Vec::new(), rows: rows.collect() };
        engine.write(Arc::new(batch), vec![write as u8]).await.unwrap();
        engine.make_durable().await.unwrap();
    }
    folder.join("live")
}

/// The tables and value files in all the stores of `folder`.
fn data_files(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let files = fs::read_dir(folder).unwrap().flatten().flat_map(|store| contents(&store.path()));
    let is_data = |it: &std::ffi::OsStr| it == "sst" || it == "values" || it == "link";
    let files = files.map(|(name, bytes)| (PathBuf::from(name), bytes));
    files.filter(|(name, _)| name.extension().is_some_and(is_data)).collect()
}

/// Checks that each file is still there, or else is a table whose rows the live store has taken over.
fn check_kept(before: &[(PathBuf, Vec<u8>)], known: &[PathBuf], folder: &Path) {
    let (kept, is_converted) = (data_files(folder), folder.join("live/CHECKPOINT").exists());
    for (name, bytes) in before.iter().filter(|it| !is_converted || !known.contains(&it.0)) {
        assert!(kept.iter().any(|it| it.1 == *bytes), "{name:?} has gone");
    }
}

async fn open_in_quarantine(engine: NativeEngine) -> Result<Option<Vec<u8>>, EngineError> {
    let stores = engine.into_custody();
    stores.rename(Place::Live, Place::Quarantine(1)).await.unwrap();
    stores.damaged(Place::Quarantine(1), 1).open().await
}

/// The folders of leftovers, with their headers.
fn leftovers(folder: &Path) -> Vec<(Place, Result<Option<Header>, EngineError>)> {
    let listing =
        block_on(converting(folder, MEMORY_BYTES, RESERVE_BYTES).into_custody().list()).unwrap();
    listing.stores.into_iter().filter(|(place, _)| matches!(place, Place::Leftovers(_))).collect()
}

/// Opens the store as storage does, with a quarantine if it is corrupt, and closes it again.
async fn check_that_opening_deletes_nothing(folder: &Path) {
    let (before, engine) = (data_files(folder), converting(folder, MEMORY_BYTES, RESERVE_BYTES));
    let known = known_tables(folder);
    let opened = engine.open().await;
    if let Err(EngineError::Corrupt(_)) = opened {
        _ = open_in_quarantine(engine).await;
    } else {
        let rows = opened.unwrap().map_or(0, |write| 100 * u32::from(write[0] + 1));
        let values = engine.get((0..rows).map(numbered_key).collect()).await.unwrap();
        assert!(values.iter().all(|value| *value == Some(vec![7; 9000])));
        drop(engine);
    }
    check_kept(&before, &known, folder);
}

#[test]
fn an_intact_store_keeps_its_files() {
    let folder = tempfile::tempdir().unwrap();
    block_on(five_flushes(folder.path()));
    block_on(check_that_opening_deletes_nothing(folder.path()));
}

#[test]
fn a_store_without_its_current_file_keeps_its_files() {
    let folder = tempfile::tempdir().unwrap();
    fs::remove_file(block_on(five_flushes(folder.path())).join("CURRENT")).unwrap();
    block_on(check_that_opening_deletes_nothing(folder.path()));
}

#[test]
fn a_store_with_a_flipped_bit_in_its_manifest_keeps_its_files() {
    let folder = tempfile::tempdir().unwrap();
    let store = block_on(five_flushes(folder.path()));
    let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim());
    let mut bytes = fs::read(&manifest).unwrap();
    // A record is a checksum of four bytes, a length of two, a type of one, and its contents.
    let next = |&at: &usize| {
        let length = u16::from_le_bytes(*bytes.get(at + 4..)?.first_chunk()?);
        Some(at + 7 + usize::from(length))
    };
    let records = Vec::from_iter(std::iter::successors(Some(0), next));
    bytes[records[records.len() / 2] + 5] ^= 0x10;
    fs::write(&manifest, bytes).unwrap();
    block_on(check_that_opening_deletes_nothing(folder.path()));
}

fn contents(store: &Path) -> BTreeMap<std::ffi::OsString, Vec<u8>> {
    let files = fs::read_dir(store).unwrap().flatten();
    files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect()
}

/// Opens the store, and then the same in quarantine. Returns the errors.
fn open_without_change(folder: &Path) -> [EngineError; 2] {
    let (before, engine) =
        (contents(&folder.join("live")), converting(folder, MEMORY_BYTES, RESERVE_BYTES));
    let sound = block_on(engine.open()).unwrap_err();
    let damaged = block_on(open_in_quarantine(engine)).unwrap_err();
    assert!(contents(&folder.join("quarantine")) == before, "a file has changed");
    [sound, damaged]
}

#[test]
fn a_store_whose_manifest_is_cut_short_anywhere_is_corrupt_and_is_not_touched() {
    for eighths in 0..8 {
        let folder = tempfile::tempdir().unwrap();
        let store = block_on(five_flushes(folder.path()));
        let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim());
        let bytes = fs::read(&manifest).unwrap();
        fs::write(&manifest, &bytes[..bytes.len() * eighths / 8]).unwrap();
        let errors = open_without_change(folder.path());
        assert!(errors.iter().all(|it| matches!(it, EngineError::Corrupt(_))), "{errors:?}");
    }
}

#[test]
fn value_files_without_an_index_are_not_taken_for_an_empty_store() {
    let folder = tempfile::tempdir().unwrap();
    for file in fs::read_dir(block_on(five_flushes(folder.path()))).unwrap().flatten() {
        if file.path().extension().is_none_or(|it| it != "values") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    let errors = open_without_change(folder.path());
    assert!(errors.iter().all(|it| matches!(it, EngineError::Corrupt(_))), "{errors:?}");
}

#[test]
fn a_store_of_an_unknown_layout_is_refused_and_is_not_touched() {
    let folder = tempfile::tempdir().unwrap();
    let index = rust_rocksdb::DB::open_default(block_on(five_flushes(folder.path()))).unwrap();
    index.put(b"\xff\xff\xffl", [200]).unwrap();
    index.flush().unwrap();
    drop(index);
    for error in open_without_change(folder.path()) {
        assert!(error.to_string().contains("layout 200"), "{error}");
    }
}

/// Changes the MANIFEST of a store that has no file `DURABLE`, as 3cd6cf4 leaves it. `change` is told
/// where the records begin.
fn of_the_last_release(change: impl FnOnce(&mut Vec<u8>, &[usize])) -> tempfile::TempDir {
    let folder = tempfile::tempdir().unwrap();
    let store = block_on(five_flushes(folder.path()));
    fs::remove_file(store.join("DURABLE")).unwrap();
    let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim());
    let mut bytes = fs::read(&manifest).unwrap();
    let (mut records, mut at) = (Vec::new(), 0);
    while at < bytes.len() {
        records.push(at);
        at += 7 + usize::from(u16::from_le_bytes([bytes[at + 4], bytes[at + 5]]));
    }
    change(&mut bytes, &records);
    fs::write(&manifest, bytes).unwrap();
    folder
}

#[test]
fn an_old_store_with_a_bad_length_in_its_manifest_is_corrupt_and_is_not_touched() {
    type Change = fn(&mut Vec<u8>, &[usize]);
    let changes: [Change; 3] = [
        |bytes, records| bytes[records[records.len() / 2] + 5] ^= 0x10,
        |bytes, records| bytes[records[records.len() - 1] + 5] ^= 0x10,
        |bytes, records| bytes[records[records.len() / 2]..][..6].fill(0x55),
    ];
    for change in changes {
        let errors = open_without_change(of_the_last_release(change).path());
        assert!(errors.iter().all(|it| matches!(it, EngineError::Corrupt(_))), "{errors:?}");
    }
}

#[test]
fn an_old_store_whose_manifest_a_crash_has_torn_is_sound() {
    for kept in [0, 3, 7, 8, 12] {
        let folder = of_the_last_release(|bytes, records| {
            bytes.truncate(records[records.len() - 1] + kept);
        });
        assert!(
            block_on(converting(folder.path(), MEMORY_BYTES, RESERVE_BYTES).open())
                .unwrap()
                .is_some()
        );
    }
}

#[test]
fn an_old_store_whose_manifest_is_cut_short_keeps_its_files() {
    let folder = of_the_last_release(|bytes, records| bytes.truncate(records[records.len() / 2]));
    block_on(check_that_opening_deletes_nothing(folder.path()));
}

fn cut_manifest(store: &Path, bytes: usize) {
    let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim());
    fs::write(&manifest, &fs::read(&manifest).unwrap()[..bytes]).unwrap();
}

#[test]
fn what_a_cut_manifest_has_lost_outlasts_later_writes_until_it_is_discarded() {
    for lost in 1..8 {
        let folder = of_the_last_release(|bytes, records| {
            bytes.truncate(records[records.len() - lost]);
        });
        let (before, known) = (data_files(folder.path()), known_tables(folder.path()));
        let header = |place| Header { place, owner: b"mine".into() };
        let stores = converting(folder.path(), MEMORY_BYTES, RESERVE_BYTES).into_custody();
        block_on(stores.write_header(Place::Live, header(Place::Live))).unwrap();
        let engine = converting(folder.path(), MEMORY_BYTES, RESERVE_BYTES);
        let has_lost = block_on(engine.open()).unwrap() != Some(vec![4]);
        let aside = Place::Leftovers(1);
        let expected = Vec::from_iter(has_lost.then(|| (aside, Ok(Some(header(aside))))));
        assert_eq!(leftovers(folder.path()), expected);
        let rows = [(numbered_key(0), Some(vec![8; 9000]))].into();
        block_on(engine.write(Arc::new(SimpleBatch { clears: Vec::new(), rows }), vec![9]))
            .unwrap();
        block_on(engine.make_durable()).unwrap();
        drop(engine);

        let engine = converting(folder.path(), MEMORY_BYTES, RESERVE_BYTES);
        assert_eq!(block_on(engine.open()).unwrap(), Some(vec![9]));
        assert_eq!(leftovers(folder.path()), expected);
        drop(engine);
        let folders = || fs::read_dir(folder.path()).unwrap().flatten();
        check_kept(&before, &known, folder.path());
        let engine = converting(folder.path(), MEMORY_BYTES, RESERVE_BYTES);
        block_on(engine.open()).unwrap();
        block_on(stores.erase(aside)).unwrap();
        assert!(leftovers(folder.path()).is_empty() && folders().count() == 1);
    }
}

/// The older release goes on in a new MANIFEST, and leaves `DURABLE` as it is.
#[test]
fn a_manifest_that_is_cut_short_after_a_rollback_costs_no_files() {
    let folder = tempfile::tempdir().unwrap();
    let store = block_on(five_flushes(folder.path()));
    let mut options = rust_rocksdb::Options::default();
    options.set_disable_auto_compactions(true);
    let index = rust_rocksdb::DB::open(&options, &store).unwrap();
    let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim());
    let bytes = fs::metadata(manifest).unwrap().len();
    index.put(b"later", b"").unwrap();
    index.flush().unwrap();
    drop(index);
    cut_manifest(&store, bytes as usize);
    block_on(check_that_opening_deletes_nothing(folder.path()));
}

/// A crash may follow any rename or link, and so leave any of them undone, except that tables go last.
#[test]
fn a_crash_while_files_are_set_aside_loses_none() {
    for (lost, moved) in (2..6).flat_map(|lost| (0..8).map(move |moved| (lost, moved))) {
        let folder = of_the_last_release(|bytes, records| {
            bytes.truncate(records[records.len() - lost]);
        });
        let (live, aside) = (folder.path().join("live"), folder.path().join("set-aside-1"));
        let before = contents(&live);
        let (data, known) = (data_files(folder.path()), known_tables(folder.path()));
        block_on(converting(folder.path(), MEMORY_BYTES, RESERVE_BYTES).open()).unwrap();
        let mut names = Vec::from_iter(contents(&aside).into_keys().map(PathBuf::from));
        names.sort_by_key(|name| name.extension().unwrap() == "sst");

        [&live, &aside]
            .iter()
            .for_each(|it| fs::remove_dir_all(it).and(fs::create_dir(it)).unwrap());
        before.iter().for_each(|(name, bytes)| fs::write(live.join(name), bytes).unwrap());
        for name in names.iter().take(moved) {
            match name.extension().unwrap() == "link" {
                true => fs::hard_link(live.join(name.with_extension("")), aside.join(name)),
                false => fs::rename(live.join(name), aside.join(name)),
            }
            .unwrap();
        }
        let engine = converting(folder.path(), MEMORY_BYTES, RESERVE_BYTES);
        block_on(engine.open()).unwrap();
        assert!(!leftovers(folder.path()).is_empty());
        drop(engine);
        check_kept(&data, &known, folder.path());
    }
}

/// The older release does not count its changes, so until the first write `DURABLE` proves nothing.
#[test]
fn a_manifest_that_is_cut_short_just_after_an_upgrade_costs_no_files() {
    for sixteenths in 0..16 {
        let folder = of_the_last_release(|_, _| {});
        let store = folder.path().join("live");
        let mut options = rust_rocksdb::Options::default();
        options.set_disable_auto_compactions(true);
        let index = rust_rocksdb::DB::open(&options, &store).unwrap();
        index.delete(b"\xff\xff\xffc").unwrap();
        index.flush().unwrap();
        drop(index);
        block_on(OldStore::new(folder.path()).open()).unwrap();
        let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim());
        cut_manifest(&store, fs::metadata(manifest).unwrap().len() as usize * sixteenths / 16);
        block_on(check_that_opening_deletes_nothing(folder.path()));
    }
}

/// It may be what has filled the disk.
#[test]
fn an_unfinished_table_of_an_old_store_is_not_set_aside() {
    let folder = of_the_last_release(|_, _| {});
    fs::write(folder.path().join("live/000099.sst"), [7; 5000]).unwrap();
    block_on(converting(folder.path(), MEMORY_BYTES, RESERVE_BYTES).open()).unwrap();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

/// Flushes one more write, with a long key, and so with a record of many sectors.
/// Returns the MANIFEST, and where that record begins. Without `is_acknowledged`, `DURABLE` is as it was before.
fn with_a_long_last_record(folder: &Path, is_acknowledged: bool) -> (PathBuf, usize) {
    let (store, engine) = (folder.join("live"), OldStore::new(folder));
    block_on(engine.open()).unwrap();
    let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim());
    let (before, durable) =
        (fs::read(&manifest).unwrap(), fs::read(store.join("DURABLE")).unwrap());
    let rows = [(vec![1; 10_000], Some(Vec::new()))].into();
    block_on(engine.write(Arc::new(SimpleBatch { clears: Vec::new(), rows }), vec![5])).unwrap();
    block_on(engine.make_durable()).unwrap();
    if !is_acknowledged {
        fs::write(store.join("DURABLE"), durable).unwrap();
    }
    (manifest, before.len())
}

#[test]
fn a_hole_in_the_manifest_is_cut_off_unless_it_hides_a_durable_write() {
    for (sector, is_acknowledged) in [0, 1, 7].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let folder = tempfile::tempdir().unwrap();
        block_on(five_flushes(folder.path()));
        let (manifest, record) = with_a_long_last_record(folder.path(), is_acknowledged);
        let (mut bytes, start) = (fs::read(&manifest).unwrap(), (record / 512 + sector) * 512);
        bytes[start.max(record)..start + 512].fill(0);
        fs::write(&manifest, bytes).unwrap();
        if is_acknowledged {
            let errors = open_without_change(folder.path());
            assert!(errors.iter().all(|it| matches!(it, EngineError::Corrupt(_))), "{errors:?}");
        } else {
            let engine = converting(folder.path(), MEMORY_BYTES, RESERVE_BYTES);
            assert_eq!(block_on(engine.open()), Ok(Some(vec![4])));
            assert_eq!(
                block_on(engine.get(vec![numbered_key(499)])),
                Ok(vec![Some(vec![7; 9000])])
            );
        }
    }
}

/// RocksDB begins a new MANIFEST at each opening, and a power cut may keep only its name in `CURRENT`.
#[test]
fn a_manifest_that_a_power_cut_has_taken_back_costs_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let (store, engine) =
        (folder.path().join("live"), converting(folder.path(), MEMORY_BYTES, RESERVE_BYTES));
    fs::create_dir(&store)
        .and_then(|()| fs::write(store.join("CURRENT"), "MANIFEST-000001\n"))
        .unwrap();
    assert_eq!(block_on(engine.open()), Ok(None));
    block_on(engine.close()).unwrap();

    block_on(five_flushes(folder.path()));
    fs::write(store.join("CURRENT"), "MANIFEST-000099\n").unwrap();
    assert_eq!(block_on(engine.open()), Ok(Some(vec![4])));
}

#[test]
fn an_earlier_manifest_does_not_stand_in_for_one_with_durable_writes() {
    let folder = tempfile::tempdir().unwrap();
    let store = block_on(five_flushes(folder.path()));
    let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim());
    let earlier = fs::read(&manifest).unwrap();
    fs::remove_file(with_a_long_last_record(folder.path(), true).0).unwrap();
    fs::write(manifest, earlier).unwrap();
    let errors = open_without_change(folder.path());
    assert!(errors.iter().all(|it| matches!(it, EngineError::Corrupt(_))), "{errors:?}");
}
