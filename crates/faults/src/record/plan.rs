//! Draws random transactions.
//!
//! A few places, spread over all shards, get a third of the traffic, so that transactions collide.
//! The rest is cold, so that a lost or repeated write stays wrong until somebody reads it.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::codec::{BLOB_BYTES_MIN, EMPTY};
use crate::history::{Key, Query, Value, Write};

const HOT_PLACES: Key = 24;
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Plan {
    /// How long to wait between getting a read version and reading.
    pub pause_before_reads: Duration,
    pub pause_before_commit: Duration,
    /// Each query, and whether it is a snapshot read.
    pub queries: Vec<(Query, bool)>,
    pub writes: Vec<Write>,
    pub timeout: Duration,
    /// Asks for the read version only after the reads, so that they need not wait for it.
    pub reads_first: bool,
}

impl Plan {
    pub fn new(queries: Vec<(Query, bool)>, writes: Vec<Write>) -> Plan {
        let none = Duration::ZERO;
        Plan {
            pause_before_reads: none,
            pause_before_commit: none,
            queries,
            writes,
            timeout: TIMEOUT,
            reads_first: false,
        }
    }

    pub fn scan(keys: Range<Key>) -> Plan {
        let query = Query::Scan { begin: keys.start, end: keys.end, limit: None, reverse: false };
        Plan::new(vec![(query, false)], Vec::new())
    }

    pub fn fill(rng: &mut impl Rng, keys: Range<Key>) -> Plan {
        Plan::new(Vec::new(), keys.map(|key| write_to(rng, key)).collect())
    }

    pub fn random(rng: &mut impl Rng, keys: Key) -> Plan {
        let (queries, writes) = match rng.random_range(0..10) {
            0..3 => (rng.random_range(1..5), 0),
            3..5 => (0, rng.random_range(1..6)),
            _ => (rng.random_range(1..4), rng.random_range(1..5)),
        };
        let queries = (0..queries).map(|_| (query(rng, keys), rng.random_bool(0.15))).collect();
        let mut plan = Plan::new(queries, (0..writes).map(|_| write(rng, keys)).collect());
        plan.reads_first = !plan.queries.is_empty() && rng.random();
        // Impatient clients leave commits whose outcome is unknown.
        let millis = [2, 10, 100, 1000, 1000, 1000, 3000, 3000, 10_000, 10_000].choose(rng);
        plan.timeout = Duration::from_millis(*millis.expect("not empty"));
        plan
    }

    /// Reads and rewrites one or both of two keys, which lie far apart.
    pub fn contended(rng: &mut impl Rng, keys: Key) -> Plan {
        let (near, far) = (2 % keys, (keys / 16 * 8 + 2) % keys);
        let hot: &[Key] = if rng.random_ratio(1, 4) { &[near, far] } else { &[near] };
        let queries = hot.iter().map(|&key| (Query::Get(key), false)).collect();
        let writes = hot.iter().map(|&key| write_to(rng, key)).collect();
        Plan { reads_first: rng.random_ratio(3, 4), ..Plan::new(queries, writes) }
    }

    /// A transaction that lives through recoveries and moves, and often past five seconds.
    pub fn slow(rng: &mut impl Rng, keys: Key) -> Plan {
        let mut plan = Plan { reads_first: false, ..Plan::random(rng, keys) };
        plan.queries.push((query(rng, keys), false));
        let longest = if rng.random() { 1000 } else { 9000 };
        let pause = Duration::from_millis(rng.random_range(0..longest));
        *(if rng.random() {
            &mut plan.pause_before_reads
        } else {
            &mut plan.pause_before_commit
        }) = pause;
        plan.timeout = pause + TIMEOUT;
        plan
    }
}

fn key(rng: &mut impl Rng, keys: Key) -> Key {
    if rng.random_ratio(1, 3) {
        (rng.random_range(0..HOT_PLACES) * (keys / HOT_PLACES) + rng.random_range(0..8)) % keys
    } else {
        rng.random_range(0..keys)
    }
}

/// Usually a few keys, and now and then enough to span shards.
fn range(rng: &mut impl Rng, keys: Key, wide_one_in: u32) -> (Key, Key) {
    let widest = if rng.random_ratio(1, wide_one_in) { 1500 } else { 12 };
    let begin = key(rng, keys);
    (begin, keys.min(begin + rng.random_range(1..widest)))
}

fn query(rng: &mut impl Rng, keys: Key) -> Query {
    if rng.random_bool(0.6) {
        return Query::Get(key(rng, keys));
    }
    let limit = rng.random_bool(0.4).then(|| rng.random_range(1..10));
    let (begin, end) = range(rng, keys, if limit.is_some() { 3 } else { 200 });
    Query::Scan { begin, end, limit, reverse: rng.random() }
}

fn write(rng: &mut impl Rng, keys: Key) -> Write {
    let key = key(rng, keys);
    match rng.random_range(0..100) {
        0..2 => {
            let (begin, end) = range(rng, keys, 200);
            Write::ClearRange(begin, end)
        }
        2..10 => Write::Clear(key),
        _ => write_to(rng, key),
    }
}

/// A key's number fixes the kind of its value.
pub fn write_to(rng: &mut impl Rng, key: Key) -> Write {
    match key % 8 {
        0 | 4 => Write::Add(key, rng.random_range(-1000..1_000_000)),
        1 => Write::SetToStamp(key),
        _ if rng.random_ratio(1, 30) => Write::Set(key, EMPTY),
        _ => {
            let longest = if rng.random_ratio(1, 500) { 100_000 } else { 1200 };
            Write::Set(key, Value::Blob(rng.random(), rng.random_range(BLOB_BYTES_MIN..=longest)))
        }
    }
}
