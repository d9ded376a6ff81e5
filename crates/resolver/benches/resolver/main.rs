//! How many transactions one core can decode and check, with five seconds of history.
//!
//!     cargo bench -p ledgerline-resolver --bench resolver [-- MIX...]
//!
//! Versions advance as if 250,000 transactions arrived each second, however fast they are in fact
//! checked. Five such seconds fill the history, and the next five are timed. So is the first
//! second, as after a recovery, when the history has few buckets and all its writes are recent.

#![allow(clippy::disallowed_methods, reason = "it measures real time")]

mod mixes;

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use ledgerline_protocol::{
    BootId, GenerationId, Version, Versionstamp,
    limits::{VERSIONS_PER_SECOND, WINDOW_VERSIONS},
    messages::{
        log::PayloadId,
        resolver::{CheckId, CheckShare},
        sequencer::{Cut, Part},
    },
    share::{self, Check},
};
use ledgerline_resolver::{Checker, Validator};
use mixes::{Generator, MIXES, Mix};

/// As in the `ledgerline` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTIONS_PER_SECOND: u64 = 250_000;
/// A cut comes so many batches after the check.
const UNDECIDED_BATCHES: usize = 8;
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
    let mut validator = Validator::new(Checker::new(Version(0), WINDOW_VERSIONS, u64::MAX));
    let mut undecided = VecDeque::new();
    let mut generator = Generator::default();
    let (mut pauses, mut first_second) = (Vec::new(), Duration::ZERO);
    let (mut checked, mut conflicts, mut bytes) = (0, 0, 0);
    let step = VERSIONS_PER_SECOND / BATCHES_PER_SECOND;
    for version in (1..=2 * WINDOW_VERSIONS / step).map(|batch| Version(batch * step)) {
        let transactions = (TRANSACTIONS_PER_SECOND / BATCHES_PER_SECOND) as u16;
        let checks = (0..transactions)
            .map(|place| Check { place, ..(mix.transaction)(&mut generator, version) });
        let check = CheckId { payload: PayloadId { proxy: 0, sequence: version.0 }, attempt: 0 };
        let request = CheckShare {
            generation: GenerationId { ordinal: 1, attempt: 0 },
            boot: BootId(1),
            check,
            seat: 0,
            transactions,
            is_whole: false,
            floor: Version(0),
            lifetime: WINDOW_VERSIONS,
            share: share::encode(&Vec::from_iter(checks)),
        };
        let began = Instant::now();
        let verdicts = validator.check(&request, |_| None, |_, _| ()).unwrap();
        // Every race counts as lost by whoever was told of it.
        let raced = verdicts.races.iter().map(|race| race.place);
        let losers = BTreeSet::from_iter(verdicts.aborts.iter().map(|it| it.0).chain(raced));
        let (lost, left_out) = (losers.len(), Vec::from_iter(losers));
        undecided.push_back(Part { check, transactions, settled: transactions, left_out });
        let due = undecided.drain(..undecided.len().saturating_sub(UNDECIDED_BATCHES));
        let parts = due.map(|part| (Versionstamp { version, index: 0 }, part)).collect();
        validator.apply(&Cut { version, parts }, |_| ());
        if version.0 <= VERSIONS_PER_SECOND {
            first_second += began.elapsed();
        } else if version.0 > WINDOW_VERSIONS {
            pauses.push(began.elapsed());
            checked += usize::from(transactions);
            bytes += request.share.len();
            conflicts += lost;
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
