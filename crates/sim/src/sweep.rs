//! Many seeds, on many threads.

#![allow(clippy::disallowed_methods, reason = "this is outside every run, and times them")]

use std::{
    collections::BTreeMap,
    io::{self, Write},
    ops::Range,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::{Report, probes};

/// A seed that takes this long in real time has a loop that never yields.
const HUNG_AFTER: Duration = Duration::from_secs(300);
pub const STACK_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Summary {
    pub seeds: u64,
    pub failed: Vec<u64>,
    pub simulated: Duration,
    pub reads: usize,
    pub commits: usize,
    /// For each probe, how often it fired and in how many seeds.
    pub probes: BTreeMap<&'static str, (u64, u64)>,
}

impl Summary {
    fn add(&mut self, report: &Report) {
        self.seeds += 1;
        self.failed.extend(report.violation.as_ref().map(|_| report.seed));
        self.simulated += report.simulated;
        self.reads += report.attempt_counts.reads;
        self.commits += report.attempt_counts.committed;
        for (name, count) in &report.probes {
            let (times, seeds) = self.probes.entry(name).or_default();
            (*times, *seeds) = (*times + count, *seeds + 1);
        }
    }

    pub fn silent_probes(&self) -> impl Iterator<Item = &'static str> {
        probes::DECLARED.iter().copied().filter(|name| !self.probes.contains_key(name))
    }
}

/// Shows each report to `on_report` as it comes, and starts no more seeds once `failures_max` have
/// failed. If a seed hangs, it names the seed and ends the process.
pub fn sweep(
    run_seed: impl Fn(u64) -> Report + Copy + Send,
    seeds: Range<u64>,
    threads: usize,
    failures_max: usize,
    mut on_report: impl FnMut(&Report),
) -> Summary {
    let (waiting, running) = (Mutex::new(seeds), Mutex::new(BTreeMap::new()));
    let (sender, reports) = mpsc::sync_channel(threads);
    let mut summary = Summary::default();
    thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, threads) {
            let (next, running) = (|| waiting.lock().next(), &running);
            let work = move || {
                while let Some(seed) = next() {
                    running.lock().insert(seed, Instant::now());
                    let report = run_seed(seed);
                    running.lock().remove(&seed);
                    _ = sender.send(report);
                }
            };
            let builder = thread::Builder::new().stack_size(STACK_BYTES);
            builder.spawn_scoped(scope, work).expect("a thread can be started");
        }
        loop {
            match reports.recv_timeout(Duration::from_secs(1)) {
                Ok(report) => {
                    on_report(&report);
                    summary.add(&report);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
            if summary.failed.len() >= failures_max {
                *waiting.lock() = 0..0;
            }
            if let Some((seed, _)) = running.lock().iter().find(|(_, at)| at.elapsed() > HUNG_AFTER)
            {
                // Written directly, since what a test harness has captured is lost with the process.
                _ = writeln!(io::stderr(), "seed {seed} FAILED: it has hung");
                std::process::exit(1);
            }
        }
    });
    summary.failed.sort_unstable();
    summary
}
