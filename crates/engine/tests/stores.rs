//! The real engine and its custody against their model, and against damage to its files.

use std::ops::{ControlFlow, Range};
use std::rc::Rc;
use std::sync::Arc;

use futures::executor::block_on;
use ledgerline_engine::{
    Cached, Custody, Direction, Engine, EngineError, Header, Immediate, KEY_END, Limit, Listing,
    ModelDisk, NativeEngine, Place, SimpleBatch,
};
use proptest::collection::{btree_map, btree_set, vec};
use proptest::prelude::*;

const MEMORY_BYTES: usize = 32 << 20;
const RESERVE_BYTES: u64 = MEMORY_BYTES as u64 / 2;
const NO_LIMIT: Limit = Limit { rows: usize::MAX, bytes: usize::MAX };

#[derive(Clone, Debug)]
enum Step {
    Write(SimpleBatch),
    Reopen,
    Wipe,
    Get(Vec<u8>),
    Scan(Range<Vec<u8>>, Direction, Limit),
}

fn key() -> impl Strategy<Value = Vec<u8>> {
    vec(prop::sample::select(vec![0, 1, 7, 0xfe]), 0..4)
}

fn step() -> impl Strategy<Value = Step> {
    let rows = btree_map(key(), prop::option::weighted(0.8, vec(any::<u8>(), 0..3000)), 0..20);
    let batch = (btree_set(key(), 0..5), rows).prop_map(|(bounds, rows)| {
        let bounds = Vec::from_iter(bounds);
        SimpleBatch {
            clears: bounds.chunks_exact(2).map(|pair| pair[0].clone()..pair[1].clone()).collect(),
            rows,
        }
    });
    let direction = prop::sample::select(vec![Direction::Forward, Direction::Reverse]);
    let scan = (key(), key(), direction, 1..30usize, 1..50_000usize).prop_map(
        |(a, b, direction, rows, bytes)| {
            Step::Scan(a.clone().min(b.clone())..a.max(b), direction, Limit { rows, bytes })
        },
    );
    prop_oneof![
        10 => batch.prop_map(Step::Write),
        2 => Just(Step::Reopen),
        1 => Just(Step::Wipe),
        10 => key().prop_map(Step::Get),
        20 => scan,
    ]
}

/// Takes a step and describes what came of it.
async fn take(stores: &dyn Custody, number: usize, step: Step) -> Result<String, EngineError> {
    let engine = &*stores.live();
    match step {
        Step::Write(batch) => {
            engine.write(Arc::new(batch), number.to_le_bytes().into()).await.map(|()| String::new())
        }
        Step::Reopen => {
            engine.make_durable().await?;
            Ok(format!("{:?}", engine.open().await?))
        }
        Step::Wipe => {
            engine.close().await?;
            stores.erase(Place::Live).await?;
            Ok(format!("{:?}", engine.open().await?))
        }
        Step::Get(key) => {
            let mut value = Vec::new();
            let cached = engine.get_cached(&key, &mut value)?;
            let found = engine.get(vec![key]).await?.remove(0);
            if let Cached::Hit(exists) = cached {
                assert_eq!(exists.then_some(value), found);
            }
            Ok(format!("{found:?}"))
        }
        Step::Scan(range, direction, limit) => {
            check_cached_scan(engine, &range.start..&range.end, direction).await?;
            Ok(format!("{:?}", engine.scan(&range.start..&range.end, direction, limit).await?))
        }
    }
}

async fn check_cached_scan(
    engine: &dyn Engine,
    range: Range<&[u8]>,
    direction: Direction,
) -> Result<(), EngineError> {
    let mut seen = Vec::new();
    let cached = engine.scan_cached(range.clone(), direction, &mut |key, value| {
        seen.push((key.to_vec(), value.to_vec()));
        ControlFlow::Continue(())
    })?;
    let all = engine.scan(range, direction, NO_LIMIT).await?;
    let all: Vec<_> = all.iter().map(|(key, value)| (key.to_vec(), value.to_vec())).collect();
    assert!(all.starts_with(&seen));
    assert!(cached == Cached::Cold || seen.len() == all.len());
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn the_engine_agrees_with_the_model(steps in vec(step(), 1..120)) {
        let folder = tempfile::tempdir()?;
        let real = NativeEngine::new(folder.path(), MEMORY_BYTES, RESERVE_BYTES).into_custody();
        let model = ModelDisk::new().custody(Rc::new(Immediate));
        prop_assert_eq!(block_on(real.live().open()), block_on(model.live().open()));
        for (number, step) in steps.into_iter().enumerate() {
            prop_assert_eq!(block_on(take(&real, number, step.clone()))?, block_on(take(&*model, number, step))?);
        }
    }
}

fn numbered_key(number: u32) -> Vec<u8> {
    format!("a/long/shared/prefix/{number:08}").into_bytes()
}

async fn filled(folder: &std::path::Path, rows: u32) -> NativeEngine {
    let engine = NativeEngine::new(folder, MEMORY_BYTES, RESERVE_BYTES);
    engine.open().await.unwrap();
    let rows =
        (0..rows).map(|number| (numbered_key(number), Some(vec![number as u8; 200]))).collect();
    engine
        .write(Arc::new(SimpleBatch { clears: Vec::new(), rows }), b"filled".into())
        .await
        .unwrap();
    engine.make_durable().await.unwrap();
    engine
}

#[test]
fn stores_are_moved_and_erased_one_by_one() {
    block_on(async {
        let folder = tempfile::tempdir().unwrap();
        let stores = filled(folder.path(), 10).await.into_custody();
        let (live, places) = (stores.live(), Vec::from_iter((1..=11).map(Place::Quarantine)));
        for (number, &place) in (0..).zip(&places) {
            live.write(Arc::new(SimpleBatch::default()), vec![number]).await.unwrap();
            live.make_durable().await.unwrap();
            live.close().await.unwrap();
            stores.rename(Place::Live, place).await.unwrap();
            assert_eq!(live.open().await, Ok(None));
        }
        live.close().await.unwrap();
        let persons = folder.path().join("trash");
        std::fs::create_dir(&persons).unwrap();
        stores.erase(Place::Live).await.unwrap();
        let listed = async || stores.list().await.unwrap().stores.into_iter().map(|it| it.0);
        assert!(listed().await.eq(places.clone()));
        assert!(persons.exists());

        let engines = Vec::from_iter(places.iter().map(|it| stores.damaged(*it, places.len())));
        for (number, engine) in (0..).zip(&engines) {
            assert_eq!(engine.open().await, Ok(Some(vec![number])));
        }
        assert!(engines[0].get(vec![numbered_key(3)]).await.unwrap()[0].is_some());
        assert_eq!(engines[10].get(vec![numbered_key(3)]).await, Ok(vec![None]));
        engines[0].close().await.unwrap();
        assert_eq!(engines[0].get(vec![numbered_key(3)]).await, Err(EngineError::Closed));
        stores.erase(places[0]).await.unwrap();
        assert!(engines[0].open().await.is_err());
        assert!(listed().await.eq(places[1..].iter().copied()));
    });
}

#[test]
fn a_header_travels_with_its_store_and_is_read_although_the_index_is_lost() {
    block_on(async {
        let folder = tempfile::tempdir().unwrap();
        let stores = NativeEngine::new(folder.path(), MEMORY_BYTES, RESERVE_BYTES).into_custody();
        let header = Header { place: Place::Live, owner: b"mine".into() };
        stores.write_header(Place::Live, header.clone()).await.unwrap();
        drop(filled(folder.path(), 10).await);
        std::fs::remove_file(folder.path().join("live/CHECKPOINT")).unwrap();
        for name in ["quarantine.2", "quarantine.bak"] {
            let mut copy = std::process::Command::new("cp");
            assert!(
                copy.args(["-r", "live", name]).current_dir(&folder).status().unwrap().success()
            );
        }
        std::fs::write(folder.path().join("owner-a"), "").unwrap();

        let found = [Place::Live, Place::Quarantine(2)].map(|it| (it, Ok(Some(header.clone()))));
        let listing = Listing { stores: found.into(), owner_files: vec!["a".into()] };
        assert_eq!(stores.list().await.as_ref(), Ok(&listing));
        stores.remove_owner_files().await.unwrap();
        assert_eq!(stores.list().await, Ok(Listing { owner_files: Vec::new(), ..listing }));
    });
}

#[test]
fn a_damaged_file_is_reported_as_corrupt_and_wiping_cures_it() {
    block_on(async {
        let folder = tempfile::tempdir().unwrap();
        let engine = filled(folder.path(), 2000).await;
        for file in std::fs::read_dir(folder.path().join("live")).unwrap() {
            let path = file.unwrap().path();
            if path.extension().is_some_and(|extension| extension == "journal") {
                let mut bytes = std::fs::read(&path).unwrap();
                bytes[100] ^= 1;
                std::fs::write(&path, bytes).unwrap();
            }
        }
        let read = async {
            engine.open().await?;
            engine.scan(b""..KEY_END, Direction::Forward, NO_LIMIT).await
        };
        assert!(matches!(read.await, Err(EngineError::Corrupt(_))));
        engine.close().await.unwrap();
        let stores = engine.into_custody();
        stores.erase(Place::Live).await.unwrap();
        assert_eq!(stores.live().open().await, Ok(None));
    });
}

#[test]
fn a_scan_of_what_is_stored_meets_the_damage_under_a_cached_value() {
    block_on(async {
        let folder = tempfile::tempdir().unwrap();
        let engine = filled(folder.path(), 0).await;
        let rows = [(numbered_key(0), Some(vec![7; 1000]))].into();
        engine.write(Arc::new(SimpleBatch { clears: Vec::new(), rows }), Vec::new()).await.unwrap();
        std::fs::write(folder.path().join("live/000001.values"), [0; 4096]).unwrap();
        assert_eq!(engine.get_cached(&numbered_key(0), &mut Vec::new()), Ok(Cached::Hit(true)));
        let stored = engine.scan_stored(b""..KEY_END, Direction::Forward, NO_LIMIT).await;
        assert!(matches!(stored, Err(EngineError::Corrupt(_))));
    });
}
