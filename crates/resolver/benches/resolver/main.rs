//! How many transactions one core can decode and check, with five seconds of history.
//!
//!     cargo bench -p ledgerline-resolver --bench resolver [-- MIX...]
//!
//! Versions advance as if 250,000 transactions arrived each second, however fast they are in fact
//! checked. Five such seconds fill the history, and the next five are timed. So is the first
//! second, as after a recovery, when the history has few buckets and all its writes are recent.

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

mod mixes;

use std::time::{Duration, Instant};

use ledgerline_protocol::{
    Version, Versionstamp,
    limits::{VERSIONS_PER_SECOND, WINDOW_VERSIONS},
    messages::resolver::Verdict,
    share,
};
use ledgerline_resolver::Checker;
use mixes::{Generator, MIXES, Mix};

/// As in the `ledgerline` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTIONS_PER_SECOND: u64 = 250_000;
const BATCHES_PER_SECOND: u64 = 2_000;

fn main() {
    let wanted: Vec<String> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    println!("mix         at first  checked/s  bytes  conflicts  batch p50      p99.9        max");
    for mix in &MIXES {
        if wanted.is_empty() || wanted.iter().any(|name| name == mix.name) {
            measure(mix);
        }
    }
}

fn measure(mix: &Mix) {
    let mut checker = Checker::new(Version(0), WINDOW_VERSIONS, u64::MAX);
    let mut generator = Generator::default();
    let (mut pauses, mut first_second) = (Vec::new(), Duration::ZERO);
    let (mut checked, mut conflicts, mut bytes) = (0, 0, 0);
    let step = VERSIONS_PER_SECOND / BATCHES_PER_SECOND;
    for version in (1..=2 * WINDOW_VERSIONS / step).map(|batch| Version(batch * step)) {
        let checks = (0..TRANSACTIONS_PER_SECOND / BATCHES_PER_SECOND)
            .map(|_| (mix.transaction)(&mut generator, version));
        let share = share::encode(&Vec::from_iter(checks));
        let began = Instant::now();
        let mut batch = Vec::new();
        share::decode(&share, Versionstamp { version, index: 0 }, |_, it| batch.push(it)).unwrap();
        let verdicts = checker.check(version, &batch);
        drop(batch);
        if version.0 <= VERSIONS_PER_SECOND {
            first_second += began.elapsed();
        } else if version.0 > WINDOW_VERSIONS {
            pauses.push(began.elapsed());
            checked += verdicts.len();
            bytes += share.len();
            conflicts += verdicts.iter().filter(|verdict| **verdict != Verdict::Pass).count();
        }
    }
    pauses.sort();
    println!(
        "{:10} {:9.0} {:10.0} {:6} {conflicts:10} {:10.1?} {:10.1?} {:10.1?}",
        mix.name,
        TRANSACTIONS_PER_SECOND as f64 / first_second.as_secs_f64(),
        checked as f64 / pauses.iter().sum::<Duration>().as_secs_f64(),
        bytes / checked,
        pauses[pauses.len() / 2],
        pauses[pauses.len() * 999 / 1000],
        pauses[pauses.len() - 1],
    );
}
