//! Converting a store that is damaged, or whose disk is nearly full.

use std::collections::BTreeSet;
use std::fs;

use futures::executor::block_on;
use ledgerline_engine::{
    Custody, Direction, Engine, EngineError, KEY_END, Limit, NativeEngine, Place,
};
use rustix::fs::IFlags;

use crate::converting;
use crate::numbered_rows::{
    MIB, files, first_key, flip_a_bit, free_bytes, key, quarantine, set, unless_corrupt, write,
};
use crate::old_store::OldStore;
use crate::volume::Volume;

#[test]
fn an_engine_without_the_reader_refuses_an_old_store_and_leaves_it_whole() {
    let folder = tempfile::tempdir().unwrap();
    let old = OldStore::new(&folder);
    block_on(old.open()).unwrap();
    write(&old, 7..100, Some(300));
    drop(old);
    let refusal = first_key(&NativeEngine::new(folder.path(), MIB, 0));
    assert!(matches!(refusal, Err(EngineError::UnknownLayout { found: 2, .. })));
    assert_eq!(first_key(&converting(folder.path(), MIB, 0)), Ok(Some(key(7))));
}

#[test]
fn a_store_that_is_too_damaged_to_convert_is_read_in_quarantine() {
    let folder = tempfile::tempdir().unwrap();
    let old = OldStore::new(&folder);
    block_on(old.open()).unwrap();
    write(&old, 0..5000, Some(200));
    block_on(old.close()).unwrap();
    let table = files(folder.path(), "sst").max_by_key(|it| it.metadata().unwrap().len());
    flip_a_bit(&table.unwrap(), 500_000);
    let stores = converting(folder.path(), 8 * MIB, 0).into_custody();
    assert!(matches!(first_key(&*stores.live()), Err(EngineError::Corrupt(_))));
    let damaged = quarantine(&stores);
    for row in 0..2 {
        assert_eq!(first_key(&*damaged), Ok(Some(key(row))));
        write(&*damaged, row..=row, None);
        write(&*damaged, 10_000..30_000, Some(200));
    }
    let served = (2..5000).filter_map(|row| unless_corrupt(block_on(damaged.get(vec![key(row)]))));
    assert!(matches!(served.inspect(|it| assert!(it[0].is_some())).count(), 4900..4998));
    block_on(damaged.close()).unwrap();
    block_on(stores.rename(Place::Quarantine(1), Place::Live)).unwrap();
    assert!(matches!(first_key(&*stores.live()), Err(EngineError::Corrupt(_))));
}

/// A table that cannot be released stops the conversion half way.
#[test]
fn an_index_is_converted_in_a_third_of_its_size_and_again_after_a_crash() {
    const ROWS: u32 = 150_000;
    let Some(volume) = Volume::in_memory(512) else { return };
    let (root, old) = (volume.root(), OldStore::new(volume.root()));
    block_on(old.open()).unwrap();
    write(&old, 0..ROWS, Some(200));
    write(&old, 0..1, Some(200));
    old.compact();
    drop(old);
    let ballast = free_bytes(&root) - 10 * MIB as u64;
    assert!(volume.shell(&format!("fallocate -l {ballast} root/ballast")));
    let tables = BTreeSet::from_iter(files(&root, "sst"));
    let (first, middle) = (tables.first().unwrap(), tables.iter().nth(tables.len() / 2).unwrap());
    let (middle, engine) = (fs::File::open(middle).unwrap(), converting(&root, 4 * MIB, 0));
    rustix::fs::ioctl_setflags(
        &middle,
        IFlags::IMMUTABLE | rustix::fs::ioctl_getflags(&middle).unwrap(),
    )
    .unwrap();
    assert!(matches!(block_on(engine.open()), Err(EngineError::Io(_))));
    assert_eq!(first.metadata().unwrap().len(), 0);
    rustix::fs::ioctl_setflags(
        &middle,
        rustix::fs::ioctl_getflags(&middle).unwrap() - IFlags::IMMUTABLE,
    )
    .unwrap();
    let check = |engine: &dyn Engine| {
        block_on(engine.open()).unwrap();
        let all = Limit { rows: usize::MAX, bytes: usize::MAX };
        let rows = block_on(engine.scan(b""..KEY_END, Direction::Reverse, all)).unwrap();
        assert!(rows.iter().map(|row| row.0).eq((0..ROWS).rev().map(key)), "rows are missing");
        block_on(engine.close()).unwrap();
    };
    let stores = engine.into_custody();
    check(&*quarantine(&stores));
    block_on(stores.rename(Place::Quarantine(1), Place::Live)).unwrap();
    check(&*stores.live());
    assert_eq!(files(&root, "sst").count(), 0);
}

/// Random values fill the old index, so that the lack of room is foreseen. Equal ones are compressed there.
#[test]
fn a_store_serves_from_its_old_index_until_there_is_room_to_convert_it() {
    for is_random in [true, false] {
        let Some(volume) = Volume::in_memory(512) else { return };
        let (root, old) = (volume.root(), OldStore::new(volume.root()));
        block_on(old.open()).unwrap();
        match is_random {
            true => write(&old, 0..50_000, Some(200)),
            false => set(&old, 0..50_000, 0),
        }
        block_on(old.close()).unwrap();
        let ballast = free_bytes(&root) - 4 * MIB as u64;
        assert!(volume.shell(&format!("fallocate -l {ballast} root/ballast")));

        let engine = converting(&root, 8 * MIB, 0);
        for row in 0..2 {
            assert_eq!(first_key(&engine), Ok(Some(key(row))));
            write(&engine, row..=row, None);
        }
        assert!(volume.shell("sync -f root"));
        assert!(free_bytes(&root) > 3 * MIB as u64, "{} bytes are free", free_bytes(&root));
        assert!(files(&root, "sst").count() > 0);

        assert!(volume.shell("rm root/ballast && sync -f root"));
        assert_eq!(first_key(&engine), Ok(Some(key(2))));
        assert_eq!(files(&root, "sst").count(), 0);
    }
}
