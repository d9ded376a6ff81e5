//! Transactions of 1 to 10 MB, whose mutations travel ahead of their commit while other clients are busy.
//!
//! They write the same keys as everybody else, so the ordinary load reads those keys while the mutations are
//! on their way. The next one would cover its predecessor's tracks, so each is read back whole, however it ended.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep;

use super::client::Client;
use super::codec::BLOB_BYTES_MIN;
use super::load::CONTEST_PERIOD;
use super::plan::{Plan, write_to};
use super::{KEYS_PER_PAGE, insist};
use crate::history::{Key, Query, Value, Write};

const BYTES: Range<f64> = 1.2e6..9.5e6;
/// What a key and its conflict range add to a write.
const OVERHEAD_BYTES: u32 = 150;
const VALUE_BYTES_MAX: u32 = 100_000;
/// The largest values keep to so many keys, spread over all shards, or else the data would grow without end.
const BULKY_PLACES: Key = 160;
/// About what the cluster admits. More would only wait at its door.
const BYTES_PER_SECOND: f64 = 2.5e6;
const READ_BACK_TIME_LIMIT: Duration = Duration::from_secs(10);

pub struct Large {
    plan: Plan,
    in_retry_loop: bool,
    pub bytes: u32,
}

impl Large {
    pub fn random(rng: &mut impl Rng, keys: Key) -> Large {
        let bytes = (BYTES.start * (BYTES.end / BYTES.start).powf(rng.random())) as u32;
        let places = match [200, 2000, 60_000].choose(rng).expect("not empty") {
            60_000 => scattered(rng, keys, bytes / 60_000),
            &each => adjacent(rng, keys, bytes / each),
        };
        let mean = (bytes / places.len() as u32).saturating_sub(OVERHEAD_BYTES);
        let mut writes: Vec<_> = places.iter().map(|&key| set(rng, key, mean)).collect();
        for _ in 0..*[0, 5, 300].choose(rng).expect("not empty") {
            let near = *places.choose(rng).expect("not empty");
            writes.insert(rng.random_range(0..=writes.len()), other_write(rng, near, keys));
        }

        // Key 2 is fought over, so whoever reads it is mostly refused, after all its mutations have gone ahead.
        let read = [None, None, Some(2 % keys), Some(rng.random_range(0..keys))];
        let read = read.choose(rng).expect("not empty").map(|key| (Query::Get(key), false));
        let mut plan = Plan::new(read.into_iter().collect(), writes);
        if rng.random_ratio(1, 8) {
            plan.timeout = Duration::from_millis(rng.random_range(20..400));
        }
        Large { plan, in_retry_loop: rng.random(), bytes }
    }

    /// Reads the key that is fought over, and waits for somebody to change it.
    pub fn bound_to_conflict(mut self, keys: Key) -> Large {
        self.plan = Plan::new(vec![(Query::Get(2 % keys), false)], self.plan.writes);
        self.plan.pause_before_commit = 2 * CONTEST_PERIOD;
        Large { in_retry_loop: false, ..self }
    }

    /// Commits, and reads back at once and again after a rest, perhaps from other replicas.
    pub(super) async fn run(self, client: Client) {
        match self.in_retry_loop {
            true => client.in_retry_loop(&self.plan).await,
            false => client.once(&self.plan).await,
        };
        let read_back = read_back(&self.plan.writes);
        insist(&client, read_back.clone(), READ_BACK_TIME_LIMIT).await;
        sleep(Duration::from_secs_f64(f64::from(self.bytes) / BYTES_PER_SECOND)).await;
        insist(&client, read_back, READ_BACK_TIME_LIMIT).await;
    }
}

fn scattered(rng: &mut impl Rng, keys: Key, count: u32) -> Vec<Key> {
    let place = |index: Key| (index * (keys / BULKY_PLACES) / 8 * 8 + 3).min(keys - 1);
    let mut places: Vec<_> = (0..BULKY_PLACES).map(place).collect();
    places.shuffle(rng);
    places.truncate(count as usize);
    places
}

/// Of every eight keys, five hold plain values.
fn adjacent(rng: &mut impl Rng, keys: Key, count: u32) -> Vec<Key> {
    let span = keys.min(count * 8 / 5);
    let begin = rng.random_range(0..=keys - span);
    (begin..begin + span).filter(|key| span < 8 || !matches!(key % 8, 0 | 1 | 4)).collect()
}

fn set(rng: &mut impl Rng, key: Key, mean_bytes: u32) -> Write {
    let length = rng.random_range(mean_bytes / 2..=mean_bytes * 3 / 2);
    Write::Set(key, Value::Blob(rng.random(), length.clamp(BLOB_BYTES_MIN, VALUE_BYTES_MAX)))
}

/// An add, a versionstamp or a clear, on top of the bulk or in between.
fn other_write(rng: &mut impl Rng, near: Key, keys: Key) -> Write {
    match rng.random_range(0..10) {
        0 => Write::Clear(near),
        1 => {
            let widest = if rng.random_ratio(1, 20) { 1500 } else { 12 };
            Write::ClearRange(near, keys.min(near + rng.random_range(1..widest)))
        }
        2..5 => write_to(rng, (near / 8 * 8 + 1).min(keys - 1)),
        _ => write_to(rng, near / 4 * 4),
    }
}

/// One transaction that scans every key which these writes touch.
fn read_back(writes: &[Write]) -> Plan {
    let mut touched: Vec<_> = writes.iter().map(Write::keys).collect();
    touched.sort_by_key(|keys| keys.start);
    touched.dedup_by(|next, kept| {
        let joins = next.start <= kept.end + 8 && next.start < kept.start + KEYS_PER_PAGE;
        if joins {
            kept.end = kept.end.max(next.end);
        }
        joins
    });
    Plan::new(touched.into_iter().flat_map(|keys| Plan::scan(keys).queries).collect(), Vec::new())
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn all_that_is_written_is_read_back() {
        let rng = &mut SmallRng::seed_from_u64(0);
        for keys in [1, 9, 1000, 40_000].repeat(10) {
            let writes = Large::random(rng, keys).plan.writes;
            let mut is_read = vec![false; keys as usize];
            for (query, _) in read_back(&writes).queries {
                let Query::Scan { begin, end, .. } = query else { panic!("not a scan") };
                is_read[begin as usize..end as usize].fill(true);
            }
            assert!(writes.iter().flat_map(Write::keys).all(|key| is_read[key as usize]));
        }
    }
}
