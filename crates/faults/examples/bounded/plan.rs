//! Draws transactions. Each kind of key is spread over the key space, so that several resolvers share it.

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use crate::model::{Key, Step, Write};

pub const KEYS: Key = 4096;
const STRIDE: Key = 512;

/// Only bounded adds write these, and they churn at their bounds.
fn counter(rng: &mut SmallRng) -> Key {
    rng.random_range(0..KEYS / STRIDE).min(rng.random_range(0..KEYS / STRIDE)) * STRIDE
}

/// These get every kind of write.
fn mixed(rng: &mut SmallRng) -> Key {
    rng.random_range(0..KEYS / STRIDE) * STRIDE + rng.random_range(1..4)
}

/// These are read all the time, and seldom written.
fn popular(rng: &mut SmallRng) -> Key {
    rng.random_range(0..KEYS / STRIDE) * STRIDE + 8
}

fn cold(rng: &mut SmallRng) -> Key {
    rng.random_range(0..KEYS / STRIDE) * STRIDE + rng.random_range(16..STRIDE - 16)
}

fn any(rng: &mut SmallRng) -> Key {
    [counter, mixed, popular, cold, cold].choose(rng).expect("five")(rng)
}

fn edge(rng: &mut SmallRng) -> i64 {
    *[i64::MIN, i64::MIN + 2, -1, 0, 1, i64::MAX / 2 + 1, i64::MAX - 2, i64::MAX]
        .choose(rng)
        .unwrap()
}

fn bounded(rng: &mut SmallRng, key: Key) -> Step {
    let (amount, is_counter) = (rng.random_range(-3..=3), key.is_multiple_of(STRIDE));
    let (amount, least, most) = match rng.random_range(0..20) {
        0 if !is_counter => (edge(rng), i64::MIN, i64::MAX),
        1 if !is_counter => (edge(rng), edge(rng), edge(rng)),
        2..5 if !is_counter => (amount, i64::MIN, i64::MAX),
        5..9 => (amount, rng.random_range(0..4), rng.random_range(6..12)),
        _ => (amount, 0, 12),
    };
    Step::Bounded { key, amount, least, most }
}

fn write(rng: &mut SmallRng, key: Key) -> Step {
    let write = match rng.random_range(0..12) {
        0..4 => Write::Set(key, rng.random_range(0..12i64).to_le_bytes().into()),
        4 => Write::Set(key, edge(rng).to_le_bytes().into()),
        5 | 6 => {
            let mut bytes = vec![rng.random_range(0..12), 0, 0, 0, 0, 0, 0, 0, rng.random(), 7];
            bytes.truncate(rng.random_range(0..=10));
            Write::Set(key, bytes)
        }
        7 => Write::Clear(key),
        8 => Write::ClearRange(key, key + rng.random_range(1..4)),
        _ => Write::Add(key, rng.random_range(-4..=4)),
    };
    Step::Write { write, conflicts: rng.random_ratio(2, 3) }
}

fn read(rng: &mut SmallRng, key: Key) -> Step {
    match rng.random_range(0..8) {
        0 => Step::Scan(key, key + rng.random_range(1..12)),
        1 => Step::Prefetch(key, key + rng.random_range(1..12)),
        kind => Step::Get { key, snapshot: kind < 4 },
    }
}

type Draw = fn(&mut SmallRng, Key) -> Step;

fn some(rng: &mut SmallRng, most: usize, step: Draw, key: fn(&mut SmallRng) -> Key) -> Vec<Step> {
    Vec::from_iter((0..rng.random_range(1..=most)).map(|_| {
        let key = key(rng);
        step(rng, key)
    }))
}

pub fn draw(rng: &mut SmallRng) -> Vec<Step> {
    let get: Draw = |_, key| Step::Get { key, snapshot: false };
    let anything: Draw = |rng, key| [read, write, bounded, bounded].choose(rng).unwrap()(rng, key);
    let mut steps = match rng.random_range(0..1000) {
        0..220 => some(rng, 1, bounded, counter),
        220..300 => some(rng, 3, bounded, counter),
        300..380 => {
            [some(rng, 2, read, cold), some(rng, 2, bounded, counter), some(rng, 2, write, cold)]
                .concat()
        }
        380..400 => [some(rng, 1, read, counter), some(rng, 2, bounded, counter)].concat(),
        400..540 => some(rng, 2, bounded, mixed),
        540..560 => some(rng, 2, write, mixed),
        560..590 => some(rng, 5, anything, mixed),
        590..600 => some(rng, 6, anything, |_| 1),
        600..640 => some(rng, 4, anything, cold),
        640..642 => some(rng, 2, anything, popular),
        642..700 => [some(rng, 2, get, popular), some(rng, 2, write, cold)].concat(),
        700..740 => {
            let key = mixed(rng) % STRIDE;
            vec![get(rng, key), write(rng, key)]
        }
        740..850 => some(rng, 2, get, popular),
        _ => some(rng, 3, read, any),
    };
    match rng.random_range(0..4000) {
        0 => steps.push(Step::Ballast(rng.random_range(11..20))),
        1..200 => {
            let key = cold(rng);
            steps.insert(0, Step::Get { key, snapshot: true });
            let most = if rng.random_ratio(1, 100) { 5500 } else { 100 };
            steps.insert(rng.random_range(1..=steps.len()), Step::Pause(rng.random_range(1..most)));
        }
        _ => {}
    }
    steps
}
