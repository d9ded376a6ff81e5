//! Reads of every kind race with writes, the collector, evictions and restarts, in a tiny engine.
//!
//! `STRESS_SEEDS=100` runs more seeds. A seed fixes the writes, and the threads' timing varies.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;
use ledgerline_engine::Direction::{Forward, Reverse};
use ledgerline_engine::{Cached, Engine, KEY_END, Limit, NativeEngine, Rows, SimpleBatch};
use rand::{Rng, SeedableRng, random, random_range, rngs::StdRng};

const ROWS: u32 = 4000;
const WRITES: usize = 150;

type Model = BTreeMap<Rc<[u8]>, Rc<[u8]>>;

/// Some keys are empty, long, or prefixes of others.
fn key(row: u32) -> Vec<u8> {
    let tail = if row % 397 == 3 { 3000 } else { row as usize % 4 * 20 };
    [&(row / 4).to_be_bytes()[..], &vec![0; tail]].concat().split_off(if row == 0 { 4 } else { 0 })
}

fn range(rng: &mut impl Rng, rows_max: u32) -> Range<Vec<u8>> {
    let first = rng.random_range(0..ROWS);
    key(first)..key(first + rng.random_range(4..rows_max))
}

fn batch(rng: &mut StdRng) -> SimpleBatch {
    let clears =
        Vec::from_iter([20, 600].get(rng.random_range(0..3)).map(|rows| range(rng, *rows)));
    let rows = (0..rng.random_range(0..600)).map(|_| {
        let words = [0, 1, 8, 31, 32, 100, 500].get(rng.random_range(0..9));
        let value = words.map(|words| rng.random::<[u8; 8]>().repeat(*words));
        (key(rng.random_range(0..ROWS)), value)
    });
    SimpleBatch { rows: rows.collect(), clears }
}

fn apply(mut model: Model, batch: &SimpleBatch) -> Model {
    model.retain(|key, _| !batch.clears.iter().any(|it| *it.start <= **key && **key < *it.end));
    for (key, value) in &batch.rows {
        model.remove(&key[..]);
        model.extend(value.as_deref().map(|value| (key[..].into(), value.into())));
    }
    model
}

fn check_row(models: &[Model], key: &[u8], found: Option<&[u8]>) {
    let is_right = models.iter().any(|model| model.get(key).map(|it| &it[..]) == found);
    assert!(is_right, "a wrong row at {:?}", &key[..key.len().min(8)]);
}

/// Each row must be as one of `models` has it.
async fn check_a_read(engine: &impl Engine, models: &[Model]) {
    let keys = Vec::from_iter((0..random_range(1..12)).map(|_| key(random_range(0..ROWS))));
    for key in &keys {
        let mut value = Vec::new();
        if let Cached::Hit(exists) = engine.get_cached(key, &mut value).unwrap() {
            check_row(models, key, exists.then_some(&value));
        }
    }
    drop(engine.get(keys.clone()).now_or_never());
    let get = if random() { Engine::get } else { Engine::get_urgently };
    let values = get(engine, keys.clone()).await.unwrap();
    keys.iter().zip(values).for_each(|(key, value)| check_row(models, key, value.as_deref()));

    let Range { mut start, mut end } = range(&mut rand::rng(), 300);
    let direction = if random() { Forward } else { Reverse };
    let limit = Limit { rows: random_range(1..200), bytes: random_range(1..400_000) };
    let mut rows = Rows::default();
    let push = &mut |key: &[u8], value: &[u8]| rows.push(key, value, limit);
    if engine.scan_cached(&start..&end, direction, push).unwrap() == Cached::Cold {
        rows.iter().for_each(|(key, value)| check_row(models, key, Some(value)));
        let scan = if random() { Engine::scan } else { Engine::scan_stored };
        rows = scan(engine, &start..&end, direction, limit).await.unwrap();
    }
    match (rows.last_key().filter(|_| rows.is_limited()), direction) {
        (Some(last), Forward) => end = [last, &[0]].concat(),
        (Some(last), Reverse) => start = last.into(),
        (None, _) => {}
    }
    assert!(rows.iter().is_sorted_by(|a, b| a.0 != b.0 && (a.0 < b.0) == (direction == Forward)));
    assert!(rows.iter().all(|(key, _)| (&start[..]..&end[..]).contains(&key)));
    let (found, passed) = (BTreeMap::from_iter(rows.iter()), Rc::from(start)..Rc::from(end));
    let known = models.iter().flat_map(|it| it.range::<Rc<[u8]>, _>(passed.clone()));
    for key in BTreeSet::from_iter(known.map(|it| &it.0[..]).chain(found.keys().copied())) {
        check_row(models, key, found.get(key).copied());
    }
}

async fn run<E: Engine>(new: fn(&Path) -> E, seed: u64) {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (engine, rng) = (new(folder.path()), &mut StdRng::seed_from_u64(seed));
    engine.open().await.unwrap();
    // The rows after each write, and how many writes are durable.
    let (mut models, mut durable) = (vec![Model::new()], 0);
    for _ in 0..WRITES {
        let (batch, count) = (Arc::new(batch(rng)), models.len());
        models.push(apply(models[count - 1].clone(), &batch));
        let mut written = engine.write(batch, count.to_be_bytes().into());
        while (&mut written).now_or_never().transpose().unwrap().is_none() {
            join_all((0..8).map(|_| check_a_read(&engine, &models[count - 1..]))).await;
        }
        match rng.random_range(0..30) {
            0 => {
                let metadata = engine.open().await.unwrap();
                let kept = metadata.map_or(0, |it| usize::from_be_bytes(it.try_into().unwrap()));
                assert!(kept >= durable, "seed {seed} lost a durable write");
                models.truncate(kept + 1);
            }
            1 => durable = engine.make_durable().await.map(|()| count).unwrap(),
            2..6 => engine.set_cache_bytes([0, 50_000, 400_000, 8 << 20][rng.random_range(0..4)]),
            _ => {}
        }
        let now = &models[models.len() - 1..];
        join_all((0..8).map(|_| check_a_read(&engine, now))).await;
        let all = Limit { rows: usize::MAX, bytes: usize::MAX };
        let rows = engine.scan(b""..KEY_END, Forward, all).await.unwrap();
        let expected = now[0].iter().map(|(key, value)| (&key[..], &value[..]));
        assert!(rows.iter().eq(expected), "seed {seed} has wrong rows after write {count}");
    }
    let first =
        folder.path().read_dir().unwrap().map(|it| it.unwrap().path().join("000001.values"));
    assert_eq!(first.filter(|path| path.exists()).count(), 0, "nothing was collected");
}

fn run_seeds<E: Engine>(new: fn(&Path) -> E) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let seeds = std::env::var("STRESS_SEEDS").map_or(2, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| runtime.block_on(run(new, seed)));
}

#[test]
fn every_read_agrees_with_a_model() {
    run_seeds(|folder| NativeEngine::new(folder, 128 << 10, 0));
}
