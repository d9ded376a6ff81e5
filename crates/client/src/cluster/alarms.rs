//! Coarse timers for waits that are nearly always given up, such as the one before a hedge.
//!
//! Setting one costs a slot in a table and no allocation. One real timer sweeps the table, and
//! only while something is in it.

use std::{
    task::{Poll, Waker},
    time::Duration,
};

use futures::future::poll_fn;
use ledgerline_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use slab::Slab;

/// How late an alarm may ring.
const SWEEP_INTERVAL: Duration = Duration::from_millis(3);

#[derive(Default)]
pub(super) struct Alarms(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// The waker is taken when the alarm rings.
    alarms: Slab<(Instant, Option<Waker>)>,
    idle_sweeper: Option<Waker>,
}

impl Alarms {
    /// Ends at the first sweep from `due` on.
    pub async fn until(&self, due: Instant) {
        let mut alarm = Alarm { alarms: self, slot: None };
        poll_fn(move |cx| alarm.poll(due, cx.waker())).await;
    }

    pub async fn ring(&self, runtime: &Runtime) {
        loop {
            self.until_any_is_set().await;
            runtime.sleep(SWEEP_INTERVAL).await;
            self.take_due(runtime.now()).into_iter().for_each(Waker::wake);
        }
    }

    async fn until_any_is_set(&self) {
        poll_fn(|cx| {
            let mut table = self.0.lock();
            if table.alarms.is_empty() {
                // A sweep visits every slot, so don't keep those that one burst needed.
                table.alarms.clear();
                table.idle_sweeper = Some(cx.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(())
        })
        .await;
    }

    fn take_due(&self, now: Instant) -> Vec<Waker> {
        let mut table = self.0.lock();
        table
            .alarms
            .iter_mut()
            .filter_map(|(_, (due, waker))| waker.take_if(|_| *due <= now))
            .collect()
    }
}

struct Alarm<'a> {
    alarms: &'a Alarms,
    slot: Option<usize>,
}

impl Alarm<'_> {
    fn poll(&mut self, due: Instant, waker: &Waker) -> Poll<()> {
        let mut table = self.alarms.0.lock();
        match self.slot.map(|slot| &mut table.alarms[slot].1) {
            Some(None) => return Poll::Ready(()),
            Some(Some(waiting)) => waiting.clone_from(waker),
            None => self.slot = Some(table.alarms.insert((due, Some(waker.clone())))),
        }
        let sweeper = table.idle_sweeper.take();
        drop(table);
        sweeper.inspect(|sweeper| sweeper.wake_by_ref());
        Poll::Pending
    }
}

impl Drop for Alarm<'_> {
    fn drop(&mut self) {
        if let Some(slot) = self.slot {
            let alarm = self.alarms.0.lock().alarms.remove(slot);
            drop(alarm);
        }
    }
}
