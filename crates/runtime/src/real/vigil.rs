//! A *vigil*: the event loop polls its sockets for a moment, instead of sleeping.
//!
//! To wake a thread on an idle core takes 30 to 60 µs, and its caches are then cold. That is most
//! of a hop inside one machine, and much of one inside a data centre. Polling burns processor time,
//! so vigils are kept only when somebody knows that a message is due.
//!
//! They must take only time that nobody wants, or they would hold up the very work that they wait
//! for. So a vigil keeps offering its core to other threads. If one keeps it for a whole time
//! slice, it would have been better to sleep, and there are no vigils for a while.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::runtime::Handle;

/// A turn of the event loop that is over this soon has found nothing to do.
const EMPTY_TURN_MAX: Duration = Duration::from_micros(4);
/// Another event loop gives the core back sooner than this. A thread that only computes does not.
const ABSENCE_MAX: Duration = Duration::from_millis(1);
/// Vigils then pause for so many times as long, up to the limit.
const PAUSE_FACTOR: u32 = 30;
const PAUSE_MAX: Duration = Duration::from_millis(500);

pub struct Vigils {
    tokio: Handle,
    state: Mutex<State>,
    idle_nanos: AtomicU64,
}

enum State {
    PausedUntil(Instant),
    KeptUntil(Instant),
}

impl Vigils {
    pub fn new(tokio: Handle) -> Arc<Self> {
        let state = Mutex::new(State::PausedUntil(Instant::now()));
        Arc::new(Self { tokio, state, idle_nanos: 0.into() })
    }

    pub fn keep(self: &Arc<Self>, length: Duration) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        match &mut *state {
            State::KeptUntil(end) => *end = (now + length).max(*end),
            State::PausedUntil(end) if now < *end => {}
            State::PausedUntil(_) => {
                *state = State::KeptUntil(now + length);
                drop(state);
                self.tokio.spawn(self.clone().poll());
            }
        }
    }

    /// For how long the event loop has had work to do. Polling is not work.
    pub fn busy(&self) -> Duration {
        let idle = Duration::from_nanos(self.idle_nanos.load(Relaxed));
        self.awake().saturating_sub(idle) / self.tokio.metrics().num_workers() as u32
    }

    fn awake(&self) -> Duration {
        let metrics = self.tokio.metrics();
        (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).sum()
    }

    async fn poll(self: Arc<Self>) {
        let (mut was_empty, mut awake) = (false, self.awake());
        loop {
            let began = Instant::now();
            if was_empty {
                std::thread::yield_now();
            }
            if self.is_over(began.elapsed()) {
                return;
            }
            // This looks at the sockets, and runs what they wake.
            tokio::task::yield_now().await;
            was_empty = began.elapsed() < EMPTY_TURN_MAX;
            let awake_before = std::mem::replace(&mut awake, self.awake());
            if was_empty {
                let idle = (awake - awake_before).min(EMPTY_TURN_MAX);
                self.idle_nanos.fetch_add(idle.as_nanos() as u64, Relaxed);
            }
        }
    }

    fn is_over(&self, absence: Duration) -> bool {
        let (now, mut state) = (Instant::now(), self.state.lock());
        let pause = match *state {
            _ if absence > ABSENCE_MAX => PAUSE_MAX.min(absence * PAUSE_FACTOR),
            State::KeptUntil(end) if now < end => return false,
            _ => Duration::ZERO,
        };
        *state = State::PausedUntil(now + pause);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vigil_ends_and_a_long_absence_puts_off_the_next() {
        let tokio = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let vigils = Vigils::new(tokio.handle().clone());
        let is_kept = || matches!(*vigils.state.lock(), State::KeptUntil(_));
        vigils.keep(Duration::from_micros(100));
        vigils.keep(Duration::from_micros(200));
        assert!(is_kept());
        assert_eq!(tokio.metrics().num_alive_tasks(), 1);
        tokio.block_on(async {
            while is_kept() {
                tokio::task::yield_now().await;
            }
        });
        let before = Instant::now();
        assert!(vigils.is_over(PAUSE_MAX));
        vigils.keep(Duration::from_secs(1));
        assert!(!is_kept() || before.elapsed() >= PAUSE_MAX);
    }
}
