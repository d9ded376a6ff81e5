//! Spreads the seeds of long stories over the cores.

#![allow(clippy::disallowed_methods, reason = "this is outside every run")]

use std::{
    env,
    num::NonZero,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::LazyLock,
    thread,
};

use ledgerline_sim::sweep::STACK_BYTES;
use parking_lot::{Condvar, Mutex};

/// As many as the test harness has. All stories together play no more seeds than this at once.
static THREADS: LazyLock<usize> = LazyLock::new(|| {
    let arguments = Vec::from_iter(env::args()).join("=");
    let told = arguments.split_once("--test-threads=").and_then(|(_, rest)| rest.split('=').next());
    let told = told.map(str::to_owned).or_else(|| env::var("RUST_TEST_THREADS").ok());
    told.and_then(|count| count.parse().ok())
        .unwrap_or_else(|| thread::available_parallelism().map_or(1, NonZero::get))
});
static PLAYING: Mutex<usize> = Mutex::new(0);
static ONE_HAS_ENDED: Condvar = Condvar::new();

/// The right to be one of the [`THREADS`].
struct Permit;

impl Permit {
    fn wait() -> Self {
        let mut playing = PLAYING.lock();
        ONE_HAS_ENDED.wait_while(&mut playing, |playing| *playing == *THREADS);
        *playing += 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *PLAYING.lock() -= 1;
        ONE_HAS_ENDED.notify_one();
    }
}

/// Calls `play` for each seed, and fails as the first one does.
pub fn play_in_parallel(seeds: impl IntoIterator<Item = u64>, play: impl Fn(u64) + Sync) {
    let seeds = Vec::from_iter(seeds).into_iter();
    let threads = seeds.len().min(*THREADS);
    let waiting = Mutex::new(seeds);
    let next = || waiting.lock().next();
    let work = || {
        let _permit = Permit::wait();
        let outcome = catch_unwind(AssertUnwindSafe(|| std::iter::from_fn(next).for_each(&play)));
        outcome.inspect_err(|_| *waiting.lock() = Default::default())
    };
    thread::scope(|scope| {
        let spawn = |_| thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work);
        for thread in Vec::from_iter((0..threads).map(spawn)) {
            let outcome = thread.expect("a thread can be started").join().flatten();
            outcome.unwrap_or_else(|panic| resume_unwind(panic));
        }
    });
}
