//! When the next batch goes.
//!
//! A batch costs every resolver and storage server a message, however little it holds. Nobody waits
//! while batches are few and quick; otherwise the proxy waits a moment, to send fewer and fuller
//! ones.

use std::{convert::Infallible, rc::Rc, time::Duration};

use ledgerline_protocol::messages::sequencer::NextBatch;

use super::{Failed, Proxy, queue::Queue, transaction::Transaction};
use crate::host::Host;

/// An idle cluster still commits, to keep versions moving and to notice faults. Each batch wakes
/// every node, but with any fewer, storage would take its log for a slow one.
const IDLE_BATCH_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_BATCH_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// After a batch this large the proxy is busy, and waits a moment to fill the next: a batch costs
/// the cluster as much as a few transactions, however few it holds.
const BUSY_TRANSACTIONS: usize = 4;
const BUSY_LINGER: Duration = Duration::from_millis(1);
/// It waits that long again for every so many proxies, since each batch goes to every resolver.
const PROXIES_FOR_EACH_LINGER: usize = 8;
/// The next in line for a hot range commits soon after the one before it. Any batch in between
/// would keep the logs' disks busy just then, and make the round half as long again.
const FOLLOWER_LINGER: Duration = Duration::from_millis(2);
/// Each batch in flight beyond these doubles a busy proxy's wait. Where batches are slow, they then
/// go at even intervals, instead of all at once and then none for as long as one takes.
const BATCHES_IN_FLIGHT_USUAL: usize = 3;
const GATHERING_MAX: Duration = Duration::from_millis(150);
/// While freight is under way, batches go at least this often, which keeps its parcels small.
const PARCEL_INTERVAL_MAX: Duration = Duration::from_millis(3);

impl Proxy {
    pub(super) async fn form_batches(self: &Rc<Self>) -> Result<Infallible, Failed> {
        let keeps_time = self.generation.proxies[0] == self.host.info.process;
        let request = NextBatch { generation: self.id(), proxy: self.host.address().clone() };
        let batch_bytes = self.host.settings.batch_bytes;
        loop {
            let wanted = self.queue.wait_until(|queue| {
                !queue.transactions.is_empty()
                    || queue.shipment.as_ref().is_some_and(|shipment| !shipment.has_begun())
            });
            match self.queue.read(|queue| queue.shipment.is_some()) {
                true => _ = self.host.runtime.timeout(PARCEL_INTERVAL_MAX, wanted).await,
                _ if keeps_time => {
                    _ = self.host.runtime.timeout(self.idle_interval(), wanted).await
                }
                false => wanted.await,
            }
            self.queue.wait_until(|queue| queue.has_room_in_flight(batch_bytes)).await;

            // Commits that arrive during this call may join: nothing above the mark can have been
            // acknowledged or read before this batch is durable.
            let mark = self.sequencer.call(&request);
            let mark = self.expect(&self.sequencer, "sequencer", 1.0, mark);
            let mark = self.host.timed(&self.host.metrics.stages.sequence, mark).await?;
            let load = self.queue.update(|queue| queue.take_batch(mark, &self.host.settings));
            let batch = &load.transactions;
            self.observe_ages(batch);
            let (is_empty, busy) = (batch.is_empty(), batch.len() >= BUSY_TRANSACTIONS);
            let is_followed = batch.iter().any(Transaction::is_followed);
            self.tasks.spawn(self.clone().commit_batch(mark, load));

            if is_followed {
                self.linger(FOLLOWER_LINGER).await;
            } else if busy {
                self.linger(Duration::ZERO).await;
            }
            if !is_empty {
                self.gather().await;
            }
        }
    }

    /// The sequencer complains after a few patiences without a batch.
    fn idle_interval(&self) -> Duration {
        let patience = self.host.orders.read(|orders| orders.failure_timeout);
        patience.clamp(IDLE_BATCH_INTERVAL_MIN, IDLE_BATCH_INTERVAL)
    }

    /// Lets the next batch fill, for the usual time or for `least` if that is longer.
    async fn linger(&self, least: Duration) {
        let Host { runtime, settings, .. } = &*self.host;
        let usual =
            BUSY_LINGER * self.generation.proxies.len().div_ceil(PROXIES_FOR_EACH_LINGER) as u32;
        let doublings =
            |queue: &Queue| queue.batches_in_flight.saturating_sub(BATCHES_IN_FLIGHT_USUAL);
        // Slow batches breed conflicts, whose turns must not then breed more batches.
        let is_due =
            |q: &Queue| q.bytes >= settings.batch_bytes || q.is_urgent && doublings(q) == 0;
        let began = runtime.now();
        while !self.queue.read(is_due) {
            let doubled = self.queue.read(doublings);
            let left = (began + least.max(usual * (1 << doubled))) - runtime.now();
            let sooner = |queue: &Queue| is_due(queue) || doublings(queue) < doubled;
            if left.is_zero() || runtime.timeout(left, self.queue.wait_until(sooner)).await.is_err()
            {
                return;
            }
        }
    }

    /// A light load on many proxies makes a batch of every commit, and each wakes the whole
    /// cluster. If that makes batches slow, they wait until they hold as many commits as there are
    /// proxies.
    async fn gather(&self) {
        let proxies = self.generation.proxies.len();
        let slowness = self.queue.read(Queue::slowness);
        let limit = GATHERING_MAX.min(slowness * (proxies / PROXIES_FOR_EACH_LINGER) as u32);
        if !limit.is_zero() {
            let batch_bytes = self.host.settings.batch_bytes;
            let is_due = |queue: &Queue| {
                let is_full = queue.transactions.len() >= proxies || queue.bytes >= batch_bytes;
                queue.is_urgent || queue.shipment.is_some() || is_full
            };
            _ = self.host.runtime.timeout(limit, self.queue.wait_until(is_due)).await;
        }
    }
}
