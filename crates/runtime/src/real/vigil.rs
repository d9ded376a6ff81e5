//! A *vigil*: the event loop polls its sockets for a moment, instead of sleeping.
//!
//! To wake a thread on an idle core takes 30 to 60 µs, and its caches are then cold. That is most
//! of a hop inside one machine, and much of one inside a data centre. Polling burns processor time,
//! so vigils are kept only when somebody knows that a message is due.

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
const EMPTY_TURN_MAX: Duration = Duration::from_micros(3);

pub struct Vigils {
    tokio: Handle,
    /// With one core, polling would only keep the message from being sent.
    has_spare_core: bool,
    /// `None` between vigils.
    end: Mutex<Option<Instant>>,
    idle_nanos: AtomicU64,
}

impl Vigils {
    pub fn new(tokio: Handle) -> Arc<Self> {
        let has_spare_core = std::thread::available_parallelism().is_ok_and(|n| n.get() > 1);
        Arc::new(Self { tokio, has_spare_core, end: Mutex::new(None), idle_nanos: 0.into() })
    }

    pub fn keep(self: &Arc<Self>, length: Duration) {
        if !self.has_spare_core {
            return;
        }
        let mut end = self.end.lock();
        let is_new = end.is_none();
        *end = (*end).max(Some(Instant::now() + length));
        drop(end);
        if is_new {
            self.tokio.spawn(self.clone().poll());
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
        let (mut now, mut awake) = (Instant::now(), self.awake());
        while self.end.lock().take_if(|end| *end <= now).is_none() {
            // This looks at the sockets. To yield the core itself can lose it for milliseconds.
            tokio::task::yield_now().await;
            let before = (now, awake);
            (now, awake) = (Instant::now(), self.awake());
            if now - before.0 < EMPTY_TURN_MAX {
                let idle = (awake - before.1).min(EMPTY_TURN_MAX);
                self.idle_nanos.fetch_add(idle.as_nanos() as u64, Relaxed);
            }
        }
    }
}
