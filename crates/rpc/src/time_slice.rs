//! Sharing a node's thread among clients, and between them and the node's own work.
//!
//! The event loop gives every ready connection a turn, so a client with a thousand busy connections
//! would get a thousand turns to another's one. Instead all of a client's connections share one time
//! slice. When it is used up they wait in line, while the node's other tasks run.
//!
//! Likewise a heartbeat would wait for a thousand busy clients, at each of its steps. So all clients
//! together share a longer slice. When that is used up, only a few are served in each round of the
//! event loop. Nothing waits for a clock, so a client that is alone still gets the whole thread.
//!
//! Busy tenants share the thread by deficit round robin (Shreedhar and Varghese, 1995): in each round, a
//! tenant earns time in proportion to its share, and it waits until that has paid for its last turn.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use futures::{channel::oneshot, future::poll_immediate};
use ledgerline_runtime::{ClientId, Instant, Runtime, yield_now};
use tokio::sync::{Mutex, MutexGuard, Semaphore, SemaphorePermit};

/// Another client's request may wait this long at each of its hops.
const LENGTH: Duration = Duration::from_micros(250);
/// The slice that all clients share.
const COMMON_LENGTH: Duration = Duration::from_millis(4);
/// It also ends after so many bytes, since most of the work for a request is done later, by other tasks.
const COMMON_BYTES_MAX: usize = 256 << 10;
/// Beyond the common slice, a heartbeat waits for at most so many clients at each step.
const CLIENTS_IN_A_ROUND_MAX: usize = 4;

/// A tenant counts as busy for this long after it has used up a slice.
const BUSY_FOR: Duration = Duration::from_millis(20);

/// How much of one client's slice has been used. The lock is fair, and so is the line.
#[derive(Default)]
pub(crate) struct TimeSlice(Mutex<Duration>);

impl TimeSlice {
    /// `renewal` says how much of the used time a round of the event loop makes up for.
    async fn enter(&self, renewal: impl Fn() -> Duration) -> MutexGuard<'_, Duration> {
        let (mut used, mut has_waited) = match self.0.try_lock() {
            Ok(used) => (used, false),
            Err(_) => (self.0.lock().await, true),
        };
        while *used >= LENGTH {
            // The hand-over from another connection has taken a round too, which would skew tenants' shares.
            if !std::mem::take(&mut has_waited) || renewal() == Duration::MAX {
                yield_now().await;
            }
            // A longer turn was a stall of the thread.
            *used = COMMON_LENGTH.min(*used).saturating_sub(renewal());
        }
        used
    }
}

/// The slice that all clients share. Its line is fair too.
pub(crate) struct CommonSlice {
    places: Semaphore,
    used: parking_lot::Mutex<(Duration, usize)>,
    /// With the share of each, and when it last used up a slice.
    busy_tenants: parking_lot::Mutex<BTreeMap<ClientId, (u32, Instant)>>,
}

impl Default for CommonSlice {
    fn default() -> Self {
        let (used, busy_tenants) = Default::default();
        Self { places: Semaphore::new(CLIENTS_IN_A_ROUND_MAX), used, busy_tenants }
    }
}

impl CommonSlice {
    async fn enter(&self, runtime: &Runtime) -> SemaphorePermit<'_> {
        let place = match self.places.try_acquire() {
            Ok(place) => place,
            Err(_) => self.places.acquire().await.expect("it is never closed"),
        };
        let (time, bytes) = *self.used.lock();
        if time >= COMMON_LENGTH || bytes >= COMMON_BYTES_MAX {
            // Unlike a yield, this lets in the tasks of other scopes, such as the node's own calls.
            let (sender, has_run) = oneshot::channel();
            runtime.spawn(async { _ = sender.send(()) });
            _ = has_run.await;
            *self.used.lock() = Default::default();
        }
        place
    }

    /// What a busy tenant earns in a round: a whole slice if no other has a greater share, and without limit if
    /// no other is busy.
    fn renewal(&self, (tenant, share): (ClientId, u32), now: Instant) -> Duration {
        let busy = &mut *self.busy_tenants.lock();
        busy.insert(tenant, (share, now));
        busy.retain(|_, (_, since)| now - *since < BUSY_FOR);
        let greatest = busy.values().map(|(share, _)| *share).fold(share, u32::max);
        if busy.len() == 1 { Duration::MAX } else { LENGTH * share / greatest }
    }

    fn spend(&self, time: Duration, bytes: usize) {
        let used = &mut *self.used.lock();
        *used = (used.0 + time, used.1 + bytes);
    }
}

/// The slices that one connection runs in.
pub(crate) struct Slices<'a> {
    pub own: Option<Arc<TimeSlice>>,
    /// With its share.
    pub tenant: Option<(ClientId, u32)>,
    pub common: &'a CommonSlice,
    /// Of all connections. It wraps around.
    pub carried_bytes: &'a AtomicUsize,
}

impl Slices<'_> {
    /// Runs all the work of one connection: reading, decrypting, answering and writing. Without TLS,
    /// a caller `is_node` only once its requests have shown it.
    pub async fn run<T>(
        &self,
        runtime: &Runtime,
        is_node: impl Fn() -> bool,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = pin!(work);
        let renewal =
            || self.tenant.map_or(Duration::MAX, |it| self.common.renewal(it, runtime.now()));
        while !is_node() {
            let mut used = match &self.own {
                Some(own) => Some(own.enter(renewal).await),
                None => None,
            };
            // Before the poll, so that no wake-up of `work` can be lost in a pause.
            let place = self.common.enter(runtime).await;
            let (began, bytes_before) = (runtime.now(), self.carried_bytes.load(Relaxed));
            if let Some(output) = poll_immediate(&mut work).await {
                return output;
            }
            let time = runtime.now() - began;
            self.common.spend(time, self.carried_bytes.load(Relaxed).wrapping_sub(bytes_before));
            used.iter_mut().for_each(|used| **used += time);
            drop((place, used));
            until_woken().await;
        }
        work.await
    }
}

async fn until_woken() {
    let mut has_waited = false;
    std::future::poll_fn(|_| match std::mem::replace(&mut has_waited, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, rc::Rc};

    use ledgerline_runtime::{Tasks, real};

    use super::*;

    /// Each turn is booked as a millisecond, so that the machine's speed does not matter.
    #[tokio::test]
    async fn busy_tenants_get_turns_by_their_shares_and_not_by_their_connections() {
        Tasks::run(&real::runtime(None), async |tasks| {
            let (common, turns) =
                (Rc::new(CommonSlice::default()), Rc::<[Cell<u32>; 2]>::default());
            for (place, share, connections) in [(0, 100, 50), (1, 300, 2)] {
                let own = Rc::new(TimeSlice::default());
                for _ in 0..connections {
                    let (common, own, turns) = (common.clone(), own.clone(), turns.clone());
                    let tenant = (ClientId(place as u64), share);
                    tasks.spawn(async move {
                        loop {
                            let renewal = || common.renewal(tenant, Instant::default());
                            *own.enter(renewal).await += Duration::from_millis(1);
                            turns[place].update(|count| count + 1);
                        }
                    });
                }
            }
            while turns[0].get() < 100 {
                yield_now().await;
            }
            assert!((285..=315).contains(&turns[1].get()), "{turns:?}");
        })
        .await
    }
}
